// The sentences for what a run's record says that it lacks.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Run, SourceTally } from "../src/api/types";
import { tableOfRuns } from "../src/model/run-table";
import { deletionOf, shortfallsOf } from "../src/model/shortfalls";

const WHOLE: SourceTally = {
  pulses: 120,
  good_pulses: 120,
  counts: 0,
  vetoed: 0,
  charge_uah: 0,
  unknown: 0,
  undeclared: 0,
  not_live: 0,
  out_of_band: 0,
  late: 0,
  left_out: 0,
};
const run = (fields: Partial<Run>) =>
  ({
    exposure: { pulses: 120 },
    sources: { bank1: WHOLE },
    gaps: [],
    lost: [],
    presumed: [],
    omissions: [],
    gates: {},
    ...fields,
  }) as Run;

test("a whole run has no notes", () => {
  assert.deepEqual([...shortfallsOf(run({})), ...deletionOf(run({}))], []);
});

test("pulses that were written off are named", () => {
  const lost = [{ source: "bank1", first_pulse: 6, last_pulse: 11 }];
  assert.deepEqual(shortfallsOf(run({ lost })), ["Saved data of bank1 is lost in pulses 6–11."]);
});

test("every kind of shortfall is named, with its sources and its size", () => {
  const lacking = run({
    sources: {
      bank1: { ...WHOLE, unknown: 1000, undeclared: 5400, late: 1 },
      bank2: { ...WHOLE, pulses: 60, unknown: 7, not_live: 3, out_of_band: 2 },
      monitor: { ...WHOLE, pulses: 60, left_out: 9 },
    },
    gaps: [
      { source: "bank2", first_pulse: 60, last_pulse: 119 },
      { source: "timing", first_pulse: 200, last_pulse: 739 },
    ],
    omissions: [{ source: "monitor", count: 2, latest: "A message could not be read." }],
  });
  assert.deepEqual(shortfallsOf(lacking), [
    "bank2, monitor were live for 60 of 120 pulses.",
    "Timing did not declare pulses 200–739.",
    "Not binned: 1,007 events with unknown pixel ids (bank1, bank2).",
    "Not binned: 5,400 events of undeclared pulses (bank1).",
    "Not binned: 3 events of pulses with a loss (bank2).",
    "Counted with no time of flight: 2 events outside the choppers' band (bank2).",
    "Counted apart: 1 event that came late (bank1).",
    "Not binned: 9 events that were never sent (monitor).",
    "monitor left input out 2 times: A message could not be read.",
  ]);
});

test("deleted raw events say who deleted them, and when", () => {
  const time_ns = new Date(2027, 0, 6, 9, 30).getTime() * 1e6;
  assert.deepEqual(deletionOf(run({ deleted: { by: "ana", time_ns } })), [
    "Its raw events were deleted by ana on 2027-01-06 09:30:00.",
  ]);
});

test("a gap of sensors is not taken for one of timing", () => {
  const pulses = { first_pulse: 6, last_pulse: 11 };
  const sensor_gaps = ["t", "b"].map((sensor) => ({ sensor, ...pulses }));
  assert.deepEqual(shortfallsOf(run({ gaps: [{ source: "sample", ...pulses }], sensor_gaps })), [
    "Nobody watched the sensors of sample in pulses 6–11.",
    "t, b had no value in pulses 6–11.",
  ]);
});

test("pulses that a later reading may be of are named", () => {
  const sensor_doubts = [{ sensor: "t", first_pulse: 6, last_pulse: 11 }];
  assert.deepEqual(shortfallsOf(run({ sensor_doubts })), [
    "t may already have had a later value in pulses 6–11.",
  ]);
});

test("pulses that are only presumed live are named", () => {
  const presumed = [{ source: "bank1", first_pulse: 6, last_pulse: 17 }];
  assert.match(shortfallsOf(run({ presumed })).join(), /bank1 is only presumed live .* 6–17/);
});

test("the table of runs has a row for one whose record is lost", () => {
  const [, row] = tableOfRuns([{ runs: [], lost: [7], older: null }]);
  assert.deepEqual(row?.filter(Boolean), [7, "No archive has its record."]);
});

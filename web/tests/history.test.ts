// What the page remembers of windows, given frames that are written out here.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Frame } from "../src/api/types";
import { doubtsIn, History, lastSecondOf } from "../src/model/history";
import { stateIn } from "../src/model/readings";
import { perCountingSecond } from "../src/model/series";

const IN_KELVIN = { pulse_hz: 60, description_version: 0, sensors: [{ name: "t", unit: "K" }] };

function frame(first_pulse: number, last_pulse: number, fields: Partial<Frame> = {}): Frame {
  return {
    ...{ type: "frame", seq: first_pulse, run: null, era: 0, first_pulse, last_pulse },
    ...{ complete: true, correction: false, provisional: false, description_version: 0 },
    ...{ missing: [], incomplete_sources: [], absent: [], events: 5, run_events: 0 },
    ...{ time_ns: 1, close_ns: 1 },
    ...{ seconds: 0.1, counting_seconds: 0.1, charge_uah: 1 },
    ...{ monitors: {}, readings: [], in_force: { t: 4 }, ...fields },
  };
}

const skipped = (first: number, last: number) =>
  frame(first, last, { time_ns: null, events: 0, seconds: 0, charge_uah: 0 });

test("the last second holds no beam once the IDs have gone on for a second without", () => {
  const history = new History(IN_KELVIN);
  const charges = () => lastSecondOf(history.slots, 60).map((slot) => slot.charge_uah);
  for (let first = 0; first < 120; first += 6) history.add(frame(first, first + 5));
  assert.equal(charges().length, 10);
  history.add(skipped(234, 239));
  assert.deepEqual(charges(), [0]);
});

test("windows without beam stay when it returns, and guesses go", () => {
  const history = new History(IN_KELVIN);
  history.add(skipped(0, 5));
  history.add(frame(6, 11, { time_ns: null, provisional: true, complete: false }));
  history.add(frame(60, 65));
  assert.deepEqual(
    history.slots.map(({ first }) => first),
    [0, 60],
  );
});

test("readings under a newer description wait until it is known", () => {
  const history = new History(IN_KELVIN);
  const values = () => history.slots.map(({ sensors }) => sensors[0]);
  history.add(frame(0, 5));
  history.add(frame(6, 11, { description_version: 1, in_force: { t: 4000 } }));
  assert.deepEqual(values(), [4, null]);
  const since = { era: 0, pulse: 6 };
  history.redescribe({
    ...IN_KELVIN,
    description_version: 1,
    sensors: [{ name: "t", unit: "mK", since }],
  });
  assert.deepEqual(values(), [null, 4000]);
});

test("a window ends with no value that is not in force, and says what is in doubt", () => {
  const ending = (fields: Partial<Frame>) => {
    const history = new History(IN_KELVIN);
    history.add(frame(6, 11, fields));
    return history.slots.flatMap((slot) => [slot.sensors[0], doubtsIn(slot)]);
  };
  const read = { name: "t", value: 5 };
  assert.deepEqual(ending({ readings: [read] }), [5, ""]);
  const range = { placement: "estimated", earliest_pulse: 3, latest_pulse: 9 } as const;
  const doubt = "t (estimated: read in pulses 3–9)";
  assert.deepEqual(ending({ readings: [{ ...read, ...range }] }), [5, doubt]);
  assert.deepEqual(ending({ in_force_from: { t: { age_s: 0, ...range } } }), [4, doubt]);
  const lacking: Partial<Frame>[] = [
    { readings: [{ ...read, placement: "unplaced" }] },
    { readings: [{ ...read, other_sensor: true }] },
    { sensor_gaps: [{ sensor: "t", first_pulse: 9, last_pulse: 11 }] },
  ];
  for (const fields of lacking) {
    const [value, said] = ending(fields);
    assert.equal(value, null);
    assert.notEqual(said, "");
  }
});

test("a reading is fresh only if its age is known", () => {
  const ageIn = (fields: Partial<Frame>) => stateIn(frame(0, 5, fields), "t").age;
  const aged = (age_s: number | null) => ageIn({ in_force_from: { t: { age_s } } });
  assert.deepEqual([aged(1), aged(20), aged(null)], [undefined, 20, "unknown"]);
  assert.equal(ageIn({ readings: [{ name: "t", value: 4 }] }), undefined);
  assert.equal(ageIn({ readings: [{ name: "t", value: 4, placement: "late" }] }), "unknown");
});

test("the beam's current is of the time that counted, and is not known during a pause", () => {
  const history = new History({ sensors: [], description_version: 0, pulse_hz: 60 });
  history.add(frame(0, 5, { counting_seconds: 0, charge_uah: 0 }));
  assert.equal(
    perCountingSecond(history.slots, (slot) => slot.charge_uah),
    null,
  );
  history.add(frame(6, 11, {}));
  assert.equal(
    perCountingSecond(history.slots, (slot) => slot.charge_uah),
    10,
  );
});

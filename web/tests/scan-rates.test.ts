// A scan's rates, given runs that are written out here.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Description } from "../src/api/types";
import type { ScanPoint } from "../src/model/scan";
import { countsPerCharge, lateEventsOf, masksOf } from "../src/model/scan-rates";

test("a scan goes by the banks of its runs, and has no rates if those differ", () => {
  const makeup = (...names: string[]) => ({ banks: names.map((name) => ({ name, source: name })) });
  const description = {
    ...makeup("a"),
    earlier_makeups: [makeup("a", "b")],
    sources: [{ name: "a", kind: "detector" }],
  } as unknown as Description;
  const counted = { counts: 10, charge_uah: 1 };
  const rate = { per_uah: 10, error: 3 };
  const [before, after] = [
    {
      makeup: 0,
      sources: { a: counted, b: counted },
      exposure: {},
      rates: { sources: { a: rate, b: rate } },
    },
    { makeup: 1, sources: { a: counted }, exposure: {}, rates: { sources: { a: rate } } },
  ] as unknown as [ScanPoint, ScanPoint];
  const rates = (...runs: ScanPoint[]) =>
    runs.map(countsPerCharge(runs, description)).map(({ value }) => value);
  assert.deepEqual([rates(before), rates(after), rates(before, after)], [[20], [10], [null, null]]);
  const remasked = {
    ...after,
    rates: { mask: null, sources: { a: { per_uah: null, error: null } } },
  };
  assert.deepEqual(rates(after, remasked), [10, null]);
});

test("a scan's error is that of counting, as in Python, and its bar adds the doubt", () => {
  const description = { banks: [{ source: "a" }], earlier_makeups: [] } as unknown as Description;
  const run = {
    sources: { a: { charge_uah: 1 } },
    exposure: { beam_doubt: 0.04 },
    rates: { sources: { a: { per_uah: 100, error: 3 } } },
  } as unknown as ScanPoint;
  assert.deepEqual(countsPerCharge([run], description)(run), { value: 100, error: 3, bar: 5 });
});

test("a scan tells its masks apart, and late events from not knowing of any", () => {
  const runs = [
    { rates: { mask: "1" }, late: {}, sources: { a: { late: 0 } } },
    { rates: { mask: null }, late: {}, sources: { a: { late: 2 }, b: { late: 1 } } },
    { rates: { mask: "3" }, late: null, sources: { a: { late: 0 } } },
  ] as unknown as ScanPoint[];
  assert.deepEqual(masksOf(runs), ["1", "3"]);
  assert.deepEqual(runs.map(lateEventsOf), [0, 3, null]);
});

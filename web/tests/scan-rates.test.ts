// A scan's rates, given runs that are written out here.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Description, Run } from "../src/api/types";
import { countsPerCharge } from "../src/model/scan-rates";

test("a scan goes by the banks of its runs, and has no rates if those differ", () => {
  const makeup = (...names: string[]) => ({ banks: names.map((name) => ({ name, source: name })) });
  const description = {
    ...makeup("a"),
    earlier_makeups: [makeup("a", "b")],
    sources: [{ name: "a", kind: "detector" }],
  } as unknown as Description;
  const counted = { counts: 10, charge_uah: 1 };
  const [before, after] = [
    { makeup: 0, sources: { a: counted, b: counted }, exposure: {} },
    { makeup: 1, sources: { a: counted }, exposure: {} },
  ] as unknown as [Run, Run];
  const rates = (...runs: Run[]) =>
    runs.map(countsPerCharge(runs, description)).map(({ value }) => value);
  assert.deepEqual([rates(before), rates(after), rates(before, after)], [[20], [10], [null, null]]);
  const remasked = { ...after, oneMask: false };
  assert.deepEqual(rates(after, remasked), [10, null]);
});

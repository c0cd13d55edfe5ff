// What read-outs and axes say, given numbers that are written out here.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Reduced } from "../src/api/decode";
import { meansOf, unitOf } from "../src/model/curve-cells";
import { duration, measured, withError } from "../src/model/format";
import { twoOrMoreTicks } from "../src/plot/ticks";

test("a count has all its digits, and a rounded value does not look whole", () => {
  assert.equal(withError(46_611_582, 6827.3), "46611582 ± 6827");
  assert.equal(withError(123_456_789_012, 351_364), "123456789012 ± 351364");
  assert.equal(withError(Math.fround(46_611_582), 6827.3, true), "4.661158e+7 ± 6827");
  assert.deepEqual([measured(12_345.6), measured(1.23456)], ["12346", "1.235"]);
});

test("a run under a second has a length", () => {
  assert.deepEqual([0, 0.4, 61].map(duration), ["00:00", "0.4 s", "01:01"]);
});

test("the axis of a small map has two ticks", () => {
  assert.deepEqual(twoOrMoreTicks(29, 151, false, 1.5), [50, 100, 150]);
  assert(twoOrMoreTicks(1, 9, true, 1).length > 1, "also if it is logarithmic");
});

/** Five bins from 1 to 6 Å, in cells of two. */
function curve(quantity: string, edges: number[], more: Partial<Reduced>): Reduced {
  return {
    histogram: { axis: { quantity: "wavelength", low: 1, high: 6, bins: 5 }, axes: null },
    axes: [{ quantity, cells: 3 }],
    edges: [Float32Array.from(edges)],
    ...{ values: Float32Array.of(8, 8, 8), errors: Float32Array.of(2, 2, 2) },
    ...{ recipe: {}, unit: "", is_sum: true },
    ...more,
  } as Reduced;
}

test("a curve's joined bins are averaged only if they were added, also along Qz", () => {
  const edges = [1, 3, 5, 6];
  assert.deepEqual(meansOf(curve("wavelength", edges, {})), {
    values: [4, 4, 8],
    errors: [1, 1, 2],
    bins: [2, 2, 1],
  });
  assert.deepEqual(meansOf(curve("wavelength", edges, { is_sum: false })).values, [8, 8, 8]);
  const qz = edges.map((wavelength) => (2 * Math.PI) / wavelength).reverse();
  assert.deepEqual(meansOf(curve("qz", qz, { recipe: { angle: 30 } })).values, [8, 4, 4]);
});

test("a difference per monitor has a unit, and is not called a ratio", () => {
  const recipe = { per: "monitor:front", background: 1 };
  assert.equal(unitOf(curve("wavelength", [], { recipe })), "counts / front count per bin");
});

// How the cells of a reduced curve lie on the bins of its histogram.

import type { Reduced } from "../api/decode";
import type { Axis, Histogram, Recipe } from "../api/types";
import { axesIn, axesOf, binsBelow, countsUnit, isOfPulse } from "./physics";

/** An axis of a histogram, and the place on it of each value of the curve's axis. */
export interface Source {
  axis: Axis;
  isLast: boolean;
  placeOf: (value: number) => number;
}

/** What a curve's axis `shown` was made from. Rows that are groups by bank have no such axis. */
export function sourceOf(shown: Axis, histogram: Histogram, { angle }: Recipe): Source | undefined {
  const axes = axesOf(histogram).slice(-2);
  const last = axes.at(-1);
  if (last && angle !== undefined && shown.quantity === "qz") {
    const product = 4 * Math.PI * Math.abs(Math.sin((Number(angle) * Math.PI) / 180));
    return { axis: last, isLast: true, placeOf: (qz) => product / qz };
  }
  const axis = axes.findLast(
    (one) => one.quantity === shown.quantity && one.sensor === shown.sensor,
  );
  return axis && { axis, isLast: axis === last, placeOf: (value) => value };
}

export interface Means {
  values: number[];
  errors: number[];
  /** How many bins each cell joins. */
  bins: number[];
}

/** A cell that joins bins gives their mean, so that its value does not depend on the zoom. */
export function meansOf(curve: Reduced): Means {
  let [bins, divisors] = [[1], [1]];
  axesIn(curve).forEach((shown, index) => {
    const source = sourceOf(shown, curve.histogram, curve.recipe);
    const below = Array.from(curve.edges[index] ?? [], (value, cell) =>
      source ? Math.round(binsBelow(source.axis, source.placeOf(value))) : cell,
    );
    const joined = below.slice(1).map((to, cell) => Math.abs(to - (below[cell] ?? 0)) || 1);
    const adds = curve.is_sum && !isOfPulse(shown);
    bins = bins.flatMap((outer) => joined.map((own) => outer * own));
    divisors = divisors.flatMap((outer) => joined.map((own) => outer * (adds ? own : 1)));
  });
  const divided = (all: Float32Array) => divisors.map((by, cell) => (all[cell] ?? NaN) / by);
  return { values: divided(curve.values), errors: divided(curve.errors), bins };
}

/** That of its means. */
export function unitOf({ unit, is_sum, recipe: { per = "charge", coverage } }: Reduced): string {
  if (is_sum && coverage) return "sr × monitor counts per bin";
  if (is_sum) return `${countsUnit(String(per))} per bin`;
  return unit.replace("uAh", "µAh").replaceAll("angstrom", "Å") || "ratio";
}

// Where the bins of one axis of a map lie. Places run from 0 to 1.

import type { Axis } from "../api/types";
import { edge } from "../model/physics";
import { positionOn, type ColourScale } from "./colours";

/** Neighbouring cells of one size, which can be drawn at once. */
export interface Stretch {
  first: number;
  cells: number;
  from: number;
  to: number;
}

export interface Ruler {
  scale: ColourScale;
  stretches: Stretch[];
  /** Of the bin's lower edge. */
  placeOf: (bin: number) => number;
  /** The bin there, or the nearest. */
  binAt: (place: number) => number;
}

/** Far less than a pixel. */
const UNSEEN = 1e-5;

/** For some of an axis's own bins, of which each cell but the last joins `step`. */
export function evenRuler(axis: Axis, first: number, bins: number, step: number): Ruler {
  return {
    scale: { low: edge(axis, first), high: edge(axis, first + bins), log: axis.logarithmic },
    stretches: [{ first: 0, cells: bins / step, from: 0, to: 1 }],
    placeOf: (bin) => (bin - first) / bins,
    binAt: (place) => first + Math.min(Math.max(Math.floor(place * bins), 0), bins - 1),
  };
}

/** For cells of any widths, each of which counts as a bin. */
export function rulerOf(edges: ArrayLike<number>, log: boolean): Ruler {
  const scale = { low: edges[0] ?? 0, high: edges[edges.length - 1] ?? 1, log };
  const places = Array.from(edges, (one) => positionOn(scale, one));
  const stretches: Stretch[] = [];
  places.slice(1).forEach((to, cell) => {
    const last = stretches.at(-1);
    const size = last ? (places[last.first + 1] ?? 0) - last.from : 0;
    if (last && Math.abs(last.from + (last.cells + 1) * size - to) < UNSEEN) {
      last.cells += 1;
      last.to = to;
    } else {
      stretches.push({ first: cell, cells: 1, from: last?.to ?? 0, to });
    }
  });
  return {
    scale,
    stretches,
    placeOf: (bin) => places[bin] ?? 1,
    binAt: (place) => places.slice(1, -1).filter((inner) => inner <= place).length,
  };
}

import type { Picture, Reduced } from "../api/decode";
import type { Axis, Bank, Divisor, Histogram, Quantity } from "../api/types";
import { measured, withUnit } from "./format";

/** Those with `gravity` can allow for it, and that says whether they do by default. */
export const QUANTITIES: Record<Quantity, { label: string; unit: string; gravity?: boolean }> = {
  tof: { label: "Time of flight", unit: "µs" },
  wavelength: { label: "Wavelength", unit: "Å" },
  d_spacing: { label: "d-spacing", unit: "Å" },
  q: { label: "Q", unit: "1/Å", gravity: false },
  energy: { label: "Energy", unit: "meV" },
  energy_transfer: { label: "Energy transfer", unit: "meV" },
  two_theta: { label: "Scattering angle", unit: "°", gravity: false },
  qx: { label: "Qx", unit: "1/Å", gravity: true },
  qy: { label: "Qy", unit: "1/Å", gravity: true },
  qz: { label: "Qz", unit: "1/Å", gravity: true },
  q_lab_x: { label: "ki − kf along x", unit: "1/Å", gravity: false },
  q_lab_y: { label: "ki − kf along y", unit: "1/Å", gravity: false },
  q_lab_z: { label: "ki − kf along z", unit: "1/Å", gravity: false },
  h: { label: "h", unit: "", gravity: false },
  k: { label: "k", unit: "", gravity: false },
  l: { label: "l", unit: "", gravity: false },
  group: { label: "Group", unit: "" },
  period: { label: "Period", unit: "" },
  run_time: { label: "Time in the run", unit: "s" },
  sensor: { label: "Sensor", unit: "" },
  column: { label: "Column", unit: "" },
  row: { label: "Row", unit: "" },
};

export function quantityOf(axis: Pick<Axis, "quantity" | "sensor" | "unit" | "vector">): {
  label: string;
  unit: string;
} {
  const { quantity, sensor, unit = "", vector } = axis;
  const own = QUANTITIES[quantity];
  if (sensor) return { label: sensor, unit };
  return vector
    ? { ...own, label: `${own.unit ? "ki − kf" : "hkl"} along [${vector.join(" ")}]` }
    : own;
}

/** Such as "2 ≤ Wavelength (Å) < 2.5", for each range of its `where`. */
export function describeCuts({ where = {} }: Pick<Histogram, "where">): string[] {
  return Object.entries(where).map(([quantity, { range, vector }]) => {
    const { label, unit } = quantityOf({ quantity: quantity as Quantity, vector });
    const [low, high] = range.map((end) => (end === null ? "" : measured(end, 8)));
    return `${low && `${low} ≤ `}${withUnit(label, unit)}${high && ` < ${high}`}`;
  });
}

export function titleOf(axis: Axis): string {
  return withUnit(quantityOf(axis).label, quantityOf(axis).unit);
}

/** Each bin of such an axis has its own exposure, so a cell that joins some is their mean rate. */
export function isOfPulse({ quantity }: Pick<Axis, "quantity">): boolean {
  return ["period", "run_time", "sensor"].includes(quantity);
}

export function axesOf({ axis, axes }: Partial<Histogram>): Axis[] {
  return axes ?? (axis ? [axis] : []);
}

/** Those of a curve. Its cells need not be even, so only its own edges say where they lie. */
export function axesIn({ axes, edges }: Reduced): Axis[] {
  return axes.map(({ name, quantity = "sensor", unit, logarithmic, cells, vector }, index) => ({
    quantity,
    vector,
    ...(quantity === "sensor" && { sensor: name, unit }),
    low: edges[index]?.[0] ?? 0,
    high: edges[index]?.at(-1) ?? 1,
    bins: cells,
    logarithmic,
  }));
}

export function edge({ low, high, bins, logarithmic }: Axis, index: number): number {
  return logarithmic ? low * (high / low) ** (index / bins) : low + ((high - low) * index) / bins;
}

/** How many bins of the axis lie below a value. It is the inverse of `edge`. */
export function binsBelow({ low, high, bins, logarithmic }: Axis, value: number): number {
  const within = Math.min(Math.max(value, low), high);
  const part = logarithmic
    ? Math.log(within / low) / Math.log(high / low)
    : (within - low) / (high - low);
  return part * bins;
}

/** The bins that a range of the axis touches: at least one, and all on the axis. */
export function binsWithin(axis: Axis, range: [number, number]): { x: number; width: number } {
  const x = Math.min(Math.floor(binsBelow(axis, range[0])), axis.bins - 1);
  return { x, width: Math.max(Math.ceil(binsBelow(axis, range[1])) - x, 1) };
}

/** Groups, periods, columns and rows are whole numbers, each of which is its bin's lower edge. */
export function isNumbered({ quantity }: Axis): boolean {
  return ["period", "group", "column", "row"].includes(quantity);
}

/** That of the cell between two edges, as files and Python give it. */
export function centreOf(axis: Axis, from: number, to: number): number {
  return (isNumbered(axis) ? Math.ceil(from) + Math.ceil(to) - 1 : from + to) / 2;
}

/** Such as "Period 1", or "temperature 100 to 120 K". */
export function cellName(axis: Axis, from: number, to: number): string {
  const { label, unit } = quantityOf(axis);
  const ends = [from, to - (isNumbered(axis) ? 1 : 0)].map((end) => measured(end, 5));
  return `${label} ${[...new Set(ends)].join(" to ")} ${unit}`.trim();
}

/** Counts whose `beam_doubt` is above this have no rate. */
export const MOST_BEAM_DOUBT = 0.1;

const MONITOR = "monitor:";

/** The exposure of a picture's cells of one bank, or of those that sum several sources. */
export function exposureOf({ divisors, exposure }: Picture, bank: string | null): Divisor {
  return (bank === null ? divisors?.summed : divisors?.banks[bank]) ?? exposure;
}

/** Whether those cells' sources were live for only some of the picture's pulses. */
export function hasGaps(picture: Picture, bank: string | null): boolean {
  if (picture.divisors?.cells) return false;
  // Less than any pulse, and more than any rounding.
  return exposureOf(picture, bank).seconds < picture.exposure.seconds - 1e-6;
}

/** The monitor that `per` names, if it names one. */
export function monitorOf(per: string | undefined): string | undefined {
  return per?.startsWith(MONITOR) ? per.slice(MONITOR.length) : undefined;
}

/**
 * What counts are divided by: 1 if `per` is undefined, and otherwise the charge or the monitor
 * counts of the exposure. It is 0 if there was no beam, and then nothing can be shown.
 */
export function divisor(per: string | undefined, exposure: Divisor): number {
  if (per === undefined) return 1;
  if (per === "charge") return exposure.charge_uah;
  const counts = exposure.monitors[per.slice(MONITOR.length)];
  return typeof counts === "number" ? counts : 0;
}

/** The same for the cells of a picture that are of `bank`. It is 0 if no one number is right. */
export function divisorIn(picture: Picture, bank: string | null, per: string | undefined): number {
  const alike = per === undefined || picture.partly_masked_cells?.length === 0;
  return alike ? divisor(per, exposureOf(picture, bank)) : 0;
}

/** What each cell is divided by, if the picture has slices, which each have their own exposure. */
export function sliceDivisors(picture: Picture, per: string | undefined) {
  const given = per === undefined ? undefined : picture.divisors?.cells?.[per];
  if (!given || picture.partly_masked_cells?.length !== 0) return undefined;
  let last: number[] = [];
  const rows = given.map((row) => (last = row ?? last));
  const columns = picture.counts.length / rows.length;
  return (cell: number) => {
    const row = rows[Math.floor(cell / columns)] ?? [];
    return row[cell % row.length] ?? 0;
  };
}

export const NO_EXPOSURE = "These pulses have no charge or monitor counts to divide by.";

/** Why `divisorIn` is 0. */
export function whyNoRate({ divisors, partly_masked_cells: cells }: Picture): string {
  if (divisors?.refusal && !divisors.cells) return divisors.refusal;
  if (cells === null) return "No rate is known, since the masks of these pulses are not.";
  return cells.length === 0
    ? NO_EXPOSURE
    : "It has no rate, since some of its pixels were masked for only a part of these pulses.";
}

export function countsUnit(per: string | undefined): string {
  if (per === undefined) return "counts";
  return per === "charge" ? "counts / µAh" : `counts / ${per.slice(MONITOR.length)} count`;
}

export interface Curve {
  x: number[];
  /** What the read-out gives for each `x`, if its points stand for cells. */
  centres?: number[];
  /** How many bins each of those cells is the mean of. */
  bins?: number[];
  /** Whether `y` came as 32-bit numbers. */
  inSingle?: boolean;
  y: (number | null)[];
  errors: number[];
}

/**
 * A picture of one row, or of a row for each of `banks`, as values at the centres of its cells. Each
 * row is divided by its own exposure. A cell of several bins gives their mean, so that the height
 * does not depend on the zoom. Errors are those of counting.
 */
export function toSpectrum(picture: Picture, banks: Bank[], per: string | undefined): Curve | null {
  const { axis } = picture.histogram;
  const [tile] = picture.tiles;
  if (!axis || !tile) return null;
  const rows = tile.rows === 1 ? [tile.bank] : banks.map(({ name }) => name);
  const scales = rows.map((bank) => divisorIn(picture, bank, per));
  const ofCell = sliceDivisors(picture, per);
  if (!ofCell && !scales.some(Boolean)) return null;
  const curve: Curve = { x: [], centres: [], bins: [], y: [], errors: [] };
  for (let column = 0; column < tile.columns; column++) {
    const first = tile.x + column * tile.step_x;
    const bins = Math.min(tile.step_x, tile.x + tile.width - first);
    const joined = ofCell && isOfPulse(axis) ? 1 : bins;
    let [value, variance, exposed] = [0, 0, 0];
    scales.forEach((ofBank, row) => {
      const scale = ofCell?.(row * tile.columns + column) ?? ofBank;
      if (scale === 0) return;
      const counts = picture.counts[tile.offset + row * tile.columns + column] ?? 0;
      exposed += 1;
      value += counts / scale;
      variance += counts / scale ** 2;
    });
    curve.x.push(edge(axis, first + bins / 2));
    curve.centres?.push(centreOf(axis, edge(axis, first), edge(axis, first + bins)));
    curve.bins?.push(bins);
    curve.y.push(exposed > 0 ? value / joined : null);
    curve.errors.push(Math.sqrt(variance) / joined);
  }
  return curve;
}

/** One row of a picture that has one tile, as a picture of its own. */
export function rowOf(picture: Picture, row: number): Picture {
  const { counts, divisors, tiles } = picture;
  const columns = tiles[0]?.columns ?? 0;
  const cells = Object.entries(divisors?.cells ?? {}).map(([per, rows]): [string, number[][]] => [
    per,
    [rows.slice(0, row + 1).findLast(Boolean) ?? []],
  ]);
  return {
    ...picture,
    counts: Array.from({ length: columns }, (_, column) => counts[row * columns + column] ?? 0),
    tiles: tiles.map((tile) => ({ ...tile, rows: 1 })),
    divisors: divisors?.cells ? { ...divisors, cells: Object.fromEntries(cells) } : divisors,
  };
}

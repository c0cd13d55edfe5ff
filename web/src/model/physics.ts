import type { Picture } from "../api/decode";
import type { Axis, Exposure, Quantity } from "../api/types";

export const QUANTITIES: Record<Quantity, { label: string; unit: string }> = {
  tof: { label: "Time of flight", unit: "µs" },
  wavelength: { label: "Wavelength", unit: "Å" },
  d_spacing: { label: "d-spacing", unit: "Å" },
  q: { label: "Q", unit: "1/Å" },
};

export function edge({ low, high, bins, logarithmic }: Axis, index: number): number {
  return logarithmic ? low * (high / low) ** (index / bins) : low + ((high - low) * index) / bins;
}

/** The bins that a range of the axis touches: at least one, and all on the axis. */
export function binsWithin(axis: Axis, range: [number, number]): { x: number; width: number } {
  const { low, high, bins, logarithmic } = axis;
  const position = (value: number) => {
    const within = Math.min(Math.max(value, low), high);
    const part = logarithmic
      ? Math.log(within / low) / Math.log(high / low)
      : (within - low) / (high - low);
    return part * bins;
  };
  const x = Math.min(Math.floor(position(range[0])), bins - 1);
  return { x, width: Math.max(Math.ceil(position(range[1])) - x, 1) };
}

const MONITOR = "monitor:";

/**
 * What counts are divided by: 1 if `per` is undefined, and otherwise the charge or the monitor
 * counts of the exposure. It is 0 if there was no beam, and then nothing can be shown.
 */
export function divisor(
  per: string | undefined,
  exposure: Pick<Exposure, "charge_uah" | "monitors">,
): number {
  if (per === undefined) return 1;
  if (per === "charge") return exposure.charge_uah;
  const counts = exposure.monitors[per.slice(MONITOR.length)];
  return typeof counts === "number" ? counts : 0;
}

export function countsUnit(per: string | undefined): string {
  if (per === undefined) return "counts";
  return per === "charge" ? "counts / µAh" : `counts / ${per.slice(MONITOR.length)} count`;
}

export interface Curve {
  x: number[];
  y: (number | null)[];
  errors: number[];
}

/**
 * A picture of one row as values at the centres of its cells. A cell of several bins gives their
 * mean, so that the height does not depend on the zoom. Errors are those of counting.
 */
export function toSpectrum(picture: Picture, per: string | undefined): Curve | null {
  const { axis } = picture.histogram;
  const [tile] = picture.tiles;
  const scale = divisor(per, picture.exposure);
  if (!axis || !tile || scale === 0) return null;
  const curve: Curve = { x: [], y: [], errors: [] };
  for (let column = 0; column < tile.columns; column++) {
    const first = tile.x + column * tile.step_x;
    const bins = Math.min(tile.step_x, tile.x + tile.width - first);
    const counts = picture.counts[tile.offset + column] ?? 0;
    curve.x.push(edge(axis, first + bins / 2));
    curve.y.push(counts / bins / scale);
    curve.errors.push(Math.sqrt(counts) / bins / scale);
  }
  return curve;
}

import { interpolateViridis } from "d3-scale-chromatic";
import type { Picture } from "../api/decode";
import type { Tile } from "../api/types";
import { THEME } from "./theme";

export type Cells = Pick<Picture, "tiles" | "counts">;

export const LEVELS = 256;
/** The part of the cells at each end of the scale that trimming passes over. */
const OUTLIERS = 0.003;
const MAX_SAMPLES = 10_000;

/** "#rrggbb" as the word that an `ImageData` holds. */
function toWord(colour: string): number {
  const channel = (at: number) => parseInt(colour.slice(at, at + 2), 16);
  return (0xff000000 | (channel(5) << 16) | (channel(3) << 8) | channel(1)) >>> 0;
}

export const levelColour = (level: number) => interpolateViridis(level / (LEVELS - 1));
const PALETTE = Uint32Array.from({ length: LEVELS }, (_, level) => toWord(levelColour(level)));
const EMPTY = toWord(THEME.well);
const NO_VALUE = toWord(THEME.masked);

/** The values at the two ends of the colour bar. */
export interface ColourScale {
  low: number;
  high: number;
  log: boolean;
}

/** Where a value lies on the colour bar, from 0 to 1. */
export function positionOn({ low, high, log }: ColourScale, value: number): number {
  return log ? Math.log(value / low) / Math.log(high / low) : (value - low) / (high - low);
}

/** A tile's counts per pixel, top row first. Cells at its edges may hold fewer pixels. */
function meansOf(picture: Cells, tile: Tile, divisor: number): Float32Array {
  const { columns, rows, step_x, step_y, width, height, offset } = tile;
  const means = new Float32Array(columns * rows);
  for (let row = 0; row < rows; row++) {
    const scale = 1 / divisor / Math.min(step_y, height - row * step_y);
    const from = offset + row * columns;
    const to = (rows - 1 - row) * columns;
    for (let column = 0; column < columns; column++) {
      const across = Math.min(step_x, width - column * step_x);
      means[to + column] = ((picture.counts[from + column] ?? 0) * scale) / across;
    }
  }
  return means;
}

/** The least and the greatest mean that is not 0, among all or among all but the extremes. */
function extremesOf(tiles: Float32Array[], trim: boolean): [number, number] {
  const cells = tiles.reduce((sum, means) => sum + means.length, 0);
  const stride = trim ? Math.ceil(cells / MAX_SAMPLES) | 1 : 1;
  const sample: number[] = [];
  let [low, high] = [Infinity, 0];
  for (const means of tiles) {
    for (let i = 0; i < means.length; i++) {
      const mean = means[i] ?? 0;
      if (mean === 0 || Number.isNaN(mean)) continue;
      if (mean > high) high = mean;
      if (mean < low) low = mean;
      if (trim && i % stride === 0) sample.push(mean);
    }
  }
  const skipped = Math.floor(sample.length * OUTLIERS);
  if (skipped === 0) return [low, high];
  const sorted = Float32Array.from(sample).sort();
  return [sorted[skipped] ?? low, sorted.at(-1 - skipped) ?? high];
}

function scaleOf(tiles: Float32Array[], { log, trim }: Colouring): ColourScale {
  const [low, high] = extremesOf(tiles, trim);
  if (high === 0 && !(low < 0)) return log ? { low: 1, high: 10, log } : { low: 0, high: 1, log };
  if (log) return { low: Math.min(low, high / 2), high, log };
  return { low: Math.min(low, 0), high: Math.max(high, 0), log };
}

export interface Colouring {
  log: boolean;
  /** Whether the few brightest and faintest cells are left beyond the ends of the colour bar. */
  trim: boolean;
}

export interface Painting {
  scale: ColourScale;
  tiles: { tile: Tile; canvas: HTMLCanvasElement }[];
}

/** Colours pictures, on canvases that it keeps from one to the next. */
export class Painter {
  private readonly sheets: { canvas: HTMLCanvasElement; image: ImageData }[] = [];

  /** A tile whose divisor is 0 is left empty, and a cell that is NaN is grey. */
  paint(picture: Cells, divisorOf: (tile: Tile) => number, colouring: Colouring): Painting {
    const { log } = colouring;
    const tiles = picture.tiles.filter((tile) => tile.columns * tile.rows * divisorOf(tile) > 0);
    const allMeans = tiles.map((tile) => meansOf(picture, tile, divisorOf(tile)));
    const scale = scaleOf(allMeans, colouring);
    const start = log ? Math.log(scale.low) : scale.low;
    const gain = (LEVELS - 1) / ((log ? Math.log(scale.high) : scale.high) - start);
    const painted = tiles.map((tile, index) => {
      const { canvas, image } = this.sheet(index, tile);
      const words = new Uint32Array(image.data.buffer);
      const means = allMeans[index] ?? [];
      for (let i = 0; i < means.length; i++) {
        const mean = means[i] ?? 0;
        const level = (((log ? Math.log(mean) : mean) - start) * gain + 0.5) | 0;
        const colour = PALETTE[Math.min(Math.max(level, 0), LEVELS - 1)] ?? EMPTY;
        words[i] = Number.isNaN(mean) ? NO_VALUE : mean === 0 && scale.low >= 0 ? EMPTY : colour;
      }
      canvas.getContext("2d")?.putImageData(image, 0, 0);
      return { tile, canvas };
    });
    return { scale, tiles: painted };
  }

  private sheet(index: number, { columns, rows }: Tile) {
    const kept = this.sheets[index];
    if (kept?.image.width === columns && kept.image.height === rows) return kept;
    const canvas = document.createElement("canvas");
    canvas.width = columns;
    canvas.height = rows;
    return (this.sheets[index] = { canvas, image: new ImageData(columns, rows) });
  }
}

// Where banks and their pixels lie on the screen. Row 0 is at the bottom.

import type { Bank, IdRange, Point, Rectangle } from "../api/types";
import type { Size } from "../model/hooks";

export const COLOUR_BAR_WIDTH = 92;
export const LABEL_HEIGHT = 19;
const GAP = 8;
/** Room for the pixel axes of a single bank. */
const AXIS_WIDTH = 40;
const AXIS_HEIGHT = 22;
/** Pixels are square, unless that makes a bank narrower than this part of its length. */
const LEAST_ASPECT = 1 / 4;

/** A part of a bank, and the box of the screen that shows it. */
export class Pane {
  constructor(
    readonly bank: Bank,
    readonly part: Rectangle,
    readonly box: Rectangle,
  ) {}

  toScreen([x, y]: Point): Point {
    const [left, top, width, height] = this.box;
    const [x0, y0, columns, rows] = this.part;
    return [left + ((x - x0) * width) / columns, top + height - ((y - y0) * height) / rows];
  }

  boxOf([x, y, width, height]: Rectangle): Rectangle {
    const [left, top] = this.toScreen([x, y + height]);
    const [right, bottom] = this.toScreen([x + width, y]);
    return [left, top, right - left, bottom - top];
  }

  /** The place in the bank under a point of the screen, or the nearest that is shown. */
  toBank([screenX, screenY]: Point): Point {
    const [left, top, width, height] = this.box;
    const [x0, y0, columns, rows] = this.part;
    const within = (part: number) => Math.min(Math.max(part, 0), 1 - 1e-9);
    return [
      x0 + within((screenX - left) / width) * columns,
      y0 + within((top + height - screenY) / height) * rows,
    ];
  }

  holds([x, y]: Point): boolean {
    const [left, top, width, height] = this.box;
    return x >= left && x < left + width && y >= top && y < top + height;
  }
}

export const wholeOf = (bank: Bank): Rectangle => [0, 0, bank.width, bank.height];

/** The nearest rectangle of whole pixels that lies within the bank. */
export function fitInto(bank: Bank, [x, y, width, height]: Rectangle): Rectangle {
  const clamp = (value: number, low: number, high: number) =>
    Math.min(Math.max(Math.round(value), low), high);
  const columns = clamp(width, 1, bank.width);
  const rows = clamp(height, 1, bank.height);
  return [clamp(x, 0, bank.width - columns), clamp(y, 0, bank.height - rows), columns, rows];
}

/** The pixels that a drag from one place to another touches. */
export function spanned(from: Point, to: Point): Rectangle {
  const x = Math.floor(Math.min(from[0], to[0]));
  const y = Math.floor(Math.min(from[1], to[1]));
  const right = Math.floor(Math.max(from[0], to[0]));
  const top = Math.floor(Math.max(from[1], to[1]));
  return [x, y, right - x + 1, top - y + 1];
}

function proportions([, , width, height]: Rectangle): Point {
  return [Math.max(width, height * LEAST_ASPECT), Math.max(height, width * LEAST_ASPECT)];
}

/** Puts the parts in the grid that shows them largest, all at one scale, in the middle of `area`. */
function arrange(parts: [Bank, Rectangle][], area: Rectangle): Pane[] {
  const [left, top, width, height] = area;
  const widest = Math.max(...parts.map(([, part]) => proportions(part)[0]));
  const tallest = Math.max(...parts.map(([, part]) => proportions(part)[1]));
  let best = { scale: 0, columns: 1, rows: parts.length };
  for (let columns = 1; columns <= parts.length; columns++) {
    const rows = Math.ceil(parts.length / columns);
    const across = (width / columns - GAP) / widest;
    const scale = Math.min(across, (height / rows - GAP - LABEL_HEIGHT) / tallest);
    if (scale > best.scale) best = { scale, columns, rows };
  }
  const pitchX = Math.floor(widest * best.scale) + GAP;
  const pitchY = Math.floor(tallest * best.scale) + GAP + LABEL_HEIGHT;
  const x0 = Math.round(left + (width - best.columns * pitchX + GAP) / 2);
  const y0 = Math.round(top + (height - best.rows * pitchY + GAP) / 2) + LABEL_HEIGHT;
  return parts.map(([bank, part], index) => {
    const [across, up] = proportions(part).map((side) => Math.floor(side * best.scale) || 1);
    const x = x0 + (index % best.columns) * pitchX;
    const y = y0 + Math.floor(index / best.columns) * pitchY;
    return new Pane(bank, part, [x, y, across ?? 1, up ?? 1]);
  });
}

/** All the banks, or one with room for its axes. */
export function layOut(banks: Bank[], size: Size, zoom?: Rectangle): Pane[] {
  const width = size.width - COLOUR_BAR_WIDTH;
  const [only] = banks;
  if (only && banks.length === 1) {
    const area: Rectangle = [AXIS_WIDTH, 0, width - AXIS_WIDTH, size.height - AXIS_HEIGHT];
    return arrange([[only, zoom ? fitInto(only, zoom) : wholeOf(only)]], area);
  }
  return arrange(
    banks.map((bank) => [bank, wholeOf(bank)]),
    [GAP, 0, width - GAP, size.height],
  );
}

export function pixelId(bank: Bank, [x, y]: Point): number | null {
  let position = y * bank.width + x;
  for (const [first, last] of bank.ids) {
    if (position <= last - first) return first + position;
    position -= last - first + 1;
  }
  return null;
}

/** The bank's masked pixels, as pieces of rows. */
export function maskedPieces(bank: Bank, mask: IdRange[]): Rectangle[] {
  const pieces: Rectangle[] = [];
  let start = 0;
  for (const [first, last] of bank.ids) {
    for (const [from, to] of mask) {
      const end = start + Math.min(to, last) - first + 1;
      for (let position = start + Math.max(from, first) - first; position < end;) {
        const x = position % bank.width;
        const length = Math.min(bank.width - x, end - position);
        pieces.push([x, Math.floor(position / bank.width), length, 1]);
        position += length;
      }
    }
    start += last - first + 1;
  }
  return pieces;
}

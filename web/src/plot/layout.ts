// Where banks and their pixels lie on the screen. Row 0 is at the bottom.

import type { Bank, IdRange, Point, Rectangle } from "../api/types";
import type { Size } from "../model/hooks";

export const COLOUR_BAR_WIDTH = 92;
export const LABEL_HEIGHT = 19;
const GAP = 8;
const SEARCH_STEPS = 24;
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

/** Sets the parts like words on lines, at one scale. Returns their boxes and the room they take. */
function flow(parts: Rectangle[], scale: number, width: number) {
  const extent = { width: 0, height: 0 };
  let [x, y] = [0, LABEL_HEIGHT];
  const boxes = parts.map((part): Rectangle => {
    const [across = 1, up = 1] = proportions(part).map((side) => Math.floor(side * scale) || 1);
    if (x > 0 && x + across > width) [x, y] = [0, extent.height + GAP + LABEL_HEIGHT];
    extent.width = Math.max(extent.width, x + across);
    extent.height = Math.max(extent.height, y + up);
    x += across + GAP;
    return [x - across - GAP, y, across, up];
  });
  return { boxes, extent };
}

/** Shows the parts as large as they fit, in the middle of `area`. */
function arrange(parts: [Bank, Rectangle][], [left, top, width, height]: Rectangle): Pane[] {
  const rectangles = parts.map(([, part]) => part);
  let [scale, tooLarge] = [0, Math.max(height, 1)];
  for (let step = 0; step < SEARCH_STEPS; step++) {
    const tried = (scale + tooLarge) / 2;
    const { extent } = flow(rectangles, tried, width);
    if (extent.width <= width && extent.height <= height) scale = tried;
    else tooLarge = tried;
  }
  // The narrowest lines that still fit are the most even ones.
  let set = flow(rectangles, scale, width);
  for (;;) {
    const narrower = flow(rectangles, scale, set.extent.width - 1);
    if (narrower.extent.height > height || narrower.extent.width >= set.extent.width) break;
    set = narrower;
  }
  const x0 = Math.round(left + (width - set.extent.width) / 2);
  const y0 = Math.round(top + (height - set.extent.height) / 2);
  return parts.map(([bank, part], index) => {
    const [x, y, across, up] = set.boxes[index] ?? part;
    return new Pane(bank, part, [x0 + x, y0 + y, across, up]);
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

/** A bank's ids run along lines, which are its rows or its columns. */
function linesOf({ width, height, id_order: order, alternating }: Bank) {
  const upright = order[0] === "up" || order[0] === "down";
  /** Counts from the corner where the ids begin instead of the bottom left, or back. */
  const mirrored = ([x, y, across, up]: Rectangle): Rectangle => [
    order.includes("left") ? width - x - across : x,
    order.includes("down") ? height - y - up : y,
    across,
    up,
  ];
  const length = upright ? height : width;
  /** Turns a piece of a line that runs back. */
  const stepOf = (line: number, step: number, count: number) =>
    alternating && line % 2 === 1 ? length - step - count : step;
  return { upright, length, mirrored, stepOf };
}

export function pixelId(bank: Bank, at: Point): number | null {
  const { upright, length, mirrored, stepOf } = linesOf(bank);
  const [x, y] = mirrored([...at, 1, 1]);
  const [line, step] = upright ? [x, y] : [y, x];
  let position = line * length + stepOf(line, step, 1);
  for (const [first, last] of bank.ids) {
    if (position <= last - first) return first + position;
    position -= last - first + 1;
  }
  return null;
}

/** How many of these ids belong to a pixel. */
export function pixelsAmong(banks: Bank[], ranges: IdRange[]): number {
  const pieces = banks.flatMap((bank) => maskedPieces(bank, ranges));
  return pieces.reduce((sum, [, , across, up]) => sum + across * up, 0);
}

/** The bank's masked pixels, as pieces of rows or of columns. */
export function maskedPieces(bank: Bank, mask: IdRange[]): Rectangle[] {
  const { upright, length, mirrored, stepOf } = linesOf(bank);
  const pieces: Rectangle[] = [];
  let start = 0;
  for (const [first, last] of bank.ids) {
    for (const [from, to] of mask) {
      const end = start + Math.min(to, last) - first + 1;
      for (let position = start + Math.max(from, first) - first; position < end;) {
        const line = Math.floor(position / length);
        const count = Math.min(length - (position % length), end - position);
        const step = stepOf(line, position % length, count);
        pieces.push(mirrored(upright ? [line, step, 1, count] : [step, line, count, 1]));
        position += count;
      }
    }
    start += last - first + 1;
  }
  return pieces;
}

// Draws the last two axes of a histogram as a picture.

import type { Axis, Point, Rectangle, Tile } from "../api/types";
import { short, withUnit } from "../model/format";
import type { Size } from "../model/hooks";
import { edge, quantityOf } from "../model/physics";
import { positionOn, type Painting } from "./colours";
import { COLOUR_BAR_WIDTH } from "./layout";
import { drawColourBar } from "./scene";
import { THEME } from "./theme";
import { linearTicks, logTicks } from "./ticks";

type Context = CanvasRenderingContext2D;
type Axes = Pick<MapScene, "across" | "up">;

/** Where the cells lie on the canvas. In a plane of Q, a ring stays round. */
function frameIn(size: Size, tile: Tile, { across, up }: Axes): Rectangle {
  const width = Math.max(size.width - 76 - COLOUR_BAR_WIDTH, 1);
  const height = Math.max(size.height - 56, 1);
  if (String([across.quantity, up.quantity].sort()) !== "qx,qy") return [68, 12, width, height];
  const wide = edge(across, tile.x + tile.width) - edge(across, tile.x);
  const high = edge(up, tile.y + tile.height) - edge(up, tile.y);
  const scale = Math.min(width / wide, height / high);
  return [68 + (width - scale * wide) / 2, 12, scale * wide, scale * high];
}

/** The bin under a point of the canvas, or the nearest. */
export function binAt(size: Size, tile: Tile, axes: Axes, [x, y]: Point): Point {
  const [left, top, width, height] = frameIn(size, tile, axes);
  const along = (part: number, bins: number) =>
    Math.min(Math.max(Math.floor(part * bins), 0), bins - 1);
  return [
    tile.x + along((x - left) / width, tile.width),
    tile.y + along(1 - (y - top) / height, tile.height),
  ];
}

/** Each tick's text, and its place from 0 to 1. */
function ticksOf(axis: Axis, first: number, bins: number, most: number): [string, number][] {
  const scale = { low: edge(axis, first), high: edge(axis, first + bins), log: axis.logarithmic };
  const ticks = (scale.log ? logTicks : linearTicks)(scale.low, scale.high, most);
  return ticks.map((tick) => [short(tick, 6), positionOn(scale, tick)]);
}

function titleOf(axis: Axis): string {
  return withUnit(quantityOf(axis).label, quantityOf(axis).unit);
}

export interface MapScene {
  painting: Painting;
  across: Axis;
  up: Axis;
  unit: string;
  /** The bins that are being dragged over. */
  draft: Rectangle | null;
}

export function drawMap(
  context: Context,
  size: Size,
  { painting, across, up, unit, draft }: MapScene,
): void {
  const [painted] = painting.tiles;
  if (!painted) return;
  const { tile, canvas } = painted;
  const [left, top, width, height] = frameIn(size, tile, { across, up });
  const bottom = top + height;
  // The last cells may hold fewer bins than the others.
  const [columns, rows] = [tile.width / tile.step_x, tile.height / tile.step_y];
  context.imageSmoothingEnabled = false;
  context.drawImage(canvas, 0, tile.rows - rows, columns, rows, left, top, width, height);
  if (draft) {
    const [wide, high] = [width / tile.width, height / tile.height];
    context.strokeStyle = THEME.text;
    context.strokeRect(
      left + (draft[0] - tile.x) * wide,
      bottom - (draft[1] - tile.y) * high,
      draft[2] * wide,
      -draft[3] * high,
    );
  }
  context.fillStyle = THEME.muted;
  context.textBaseline = "middle";
  context.textAlign = "right";
  for (const [text, place] of ticksOf(up, tile.y, tile.height, height / 40))
    context.fillText(text, left - 6, bottom - place * height);
  context.textAlign = "center";
  for (const [text, place] of ticksOf(across, tile.x, tile.width, width / 80))
    context.fillText(text, left + place * width, bottom + 13);
  context.fillText(titleOf(across), left + width / 2, bottom + 33);
  context.save();
  context.translate(left - 54, top + height / 2);
  context.rotate(-Math.PI / 2);
  context.fillText(titleOf(up), 0, 0);
  context.restore();
  drawColourBar(context, size, painting.scale, unit);
}

// Draws the last two axes of a histogram as a picture.

import type { Axis, Point, Rectangle, Tile } from "../api/types";
import { short } from "../model/format";
import type { Size } from "../model/hooks";
import { edge, titleOf } from "../model/physics";
import { positionOn, type Painting } from "./colours";
import { COLOUR_BAR_WIDTH } from "./layout";
import { evenRuler, rulerOf, type Ruler } from "./ruler";
import { drawColourBar } from "./scene";
import { THEME } from "./theme";
import { twoOrMoreTicks } from "./ticks";

type Context = CanvasRenderingContext2D;
type Axes = Pick<MapScene, "across" | "up" | "edges">;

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

function rulersOf(tile: Tile, { across, up, edges: [rows, columns] = [] }: Axes): [Ruler, Ruler] {
  if (rows && columns) return [rulerOf(columns, across.logarithmic), rulerOf(rows, up.logarithmic)];
  return [
    evenRuler(across, tile.x, tile.width, tile.step_x),
    evenRuler(up, tile.y, tile.height, tile.step_y),
  ];
}

/** The bin under a point of the canvas, or the nearest. */
export function binAt(size: Size, tile: Tile, axes: Axes, [x, y]: Point): Point {
  const [left, top, width, height] = frameIn(size, tile, axes);
  const [columns, rows] = rulersOf(tile, axes);
  return [columns.binAt((x - left) / width), rows.binAt(1 - (y - top) / height)];
}

/** Each tick's text, and its place from 0 to 1. */
function ticksOf({ scale }: Ruler, most: number): [string, number][] {
  const ticks = twoOrMoreTicks(scale.low, scale.high, scale.log, most);
  return ticks.map((tick) => [short(tick, 6), positionOn(scale, tick)]);
}

export interface MapScene {
  painting: Painting;
  across: Axis;
  up: Axis;
  /** Those of the rows and of the columns, if the cells are not the axes' own even bins. */
  edges?: ArrayLike<number>[];
  unit: string;
  /** The bins that are being dragged over. */
  draft: Rectangle | null;
}

export function drawMap(
  context: Context,
  size: Size,
  { painting, across, up, edges, unit, draft }: MapScene,
): void {
  const [painted] = painting.tiles;
  if (!painted) return;
  const { tile, canvas } = painted;
  const [left, top, width, height] = frameIn(size, tile, { across, up });
  const bottom = top + height;
  const [columns, rows] = rulersOf(tile, { across, up, edges });
  // Stretches that met within a pixel would leave a seam.
  const whole = (length: number) => Math.round(length * devicePixelRatio) / devicePixelRatio;
  const areaOf = (from: number, to: number, low: number, high: number): Rectangle => {
    const [x, y] = [whole(left + from * width), whole(bottom - high * height)];
    return [x, y, whole(left + to * width) - x, whole(bottom - low * height) - y];
  };
  context.imageSmoothingEnabled = false;
  for (const row of rows.stretches) {
    for (const { first, cells, from, to } of columns.stretches) {
      const part: Rectangle = [first, tile.rows - row.first - row.cells, cells, row.cells];
      context.drawImage(canvas, ...part, ...areaOf(from, to, row.from, row.to));
    }
  }
  if (draft) {
    const [x, y, wide, high] = draft;
    const [from, to] = [columns.placeOf(x), columns.placeOf(x + wide)];
    context.strokeStyle = THEME.text;
    context.strokeRect(...areaOf(from, to, rows.placeOf(y), rows.placeOf(y + high)));
  }
  context.fillStyle = THEME.muted;
  context.textBaseline = "middle";
  context.textAlign = "right";
  for (const [text, place] of ticksOf(rows, height / 40))
    context.fillText(text, left - 6, bottom - place * height);
  context.textAlign = "center";
  for (const [text, place] of ticksOf(columns, width / 80))
    context.fillText(text, left + place * width, bottom + 13);
  context.fillText(titleOf(across), left + width / 2, bottom + 33);
  context.save();
  context.translate(left - 54, top + height / 2);
  context.rotate(-Math.PI / 2);
  context.fillText(titleOf(up), 0, 0);
  context.restore();
  drawColourBar(context, size, painting.scale, unit);
}

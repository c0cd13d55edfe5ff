// Draws the detector: its banks, what lies over them, and the colour bar.

import type { Point, Rectangle, Shape } from "../api/types";
import { short } from "../model/format";
import type { Size } from "../model/hooks";
import { levelColour, LEVELS, positionOn, type ColourScale, type Painting } from "./colours";
import { COLOUR_BAR_WIDTH, type Pane } from "./layout";
import { THEME } from "./theme";
import { linearTicks, logTicks } from "./ticks";

type Context = CanvasRenderingContext2D;

export interface Outline {
  shape: Shape;
  label: string;
  colour: string;
}

export interface Scene {
  panes: Pane[];
  painting: Painting | null;
  unit: string;
  /** By bank, the pixels that were masked for all of the pulses, and for some. */
  masked: Map<string, { throughout: Rectangle[]; partly: Rectangle[] }>;
  /** The banks of which something is missing. */
  partial: string[];
  /** By bank, what to say of one that was not live for all of the pulses. */
  gaps: Record<string, string>;
  outlines: Outline[];
}

function cornersOf(shape: Shape): Point[] {
  if ("polygon" in shape) return shape.polygon;
  const [x, y, width, height] = shape.rectangle;
  return [
    [x, y + height],
    [x + width, y + height],
    [x + width, y],
    [x, y],
  ];
}

function drawOutline(context: Context, pane: Pane, { shape, label, colour }: Outline): void {
  const corners = cornersOf(shape).map((corner) => pane.toScreen(corner));
  context.beginPath();
  for (const corner of corners) context.lineTo(...corner);
  context.closePath();
  const [x, y] = corners[0] ?? [0, 0];
  // A dark rim keeps the line visible on any colour of the map.
  context.lineJoin = "round";
  context.lineWidth = 4;
  context.strokeStyle = THEME.well;
  context.stroke();
  context.strokeText(label, x + 5, y + 15);
  context.lineWidth = 2;
  context.strokeStyle = context.fillStyle = colour;
  context.stroke();
  context.fillText(label, x + 5, y + 15);
}

function drawPieces(context: Context, pane: Pane, pieces: Rectangle[], colour: string): void {
  context.beginPath();
  for (const piece of pieces) context.rect(...pane.boxOf(piece));
  context.fillStyle = colour;
  context.fill();
}

function drawPane(context: Context, pane: Pane, scene: Scene): void {
  const { name } = pane.bank;
  const [left, top, width] = pane.box;
  const partial = scene.partial.includes(name);
  context.save();
  context.textAlign = "left";
  context.textBaseline = "alphabetic";
  const notes = [partial && "partial", Object.hasOwn(scene.gaps, name) && scene.gaps[name]].filter(
    Boolean,
  );
  context.fillStyle = notes.length > 0 ? THEME.warn : THEME.muted;
  context.fillText([name, ...notes].join(" · "), left, top - 6, width);
  context.lineWidth = partial ? 4 : 2;
  context.strokeStyle = partial ? THEME.warn : THEME.grid;
  context.strokeRect(...pane.box);
  context.beginPath();
  context.rect(...pane.box);
  context.clip();
  context.fillStyle = THEME.well;
  context.fill();
  for (const { tile, canvas } of scene.painting?.tiles ?? []) {
    if (tile.bank !== name) continue;
    const { x, y, columns, rows, step_x, step_y } = tile;
    const box = pane.boxOf([x, y, columns * step_x, rows * step_y]);
    // Shrinking without smoothing would leave some cells out.
    context.imageSmoothingEnabled = Math.min(box[2] / columns, box[3] / rows) < 2;
    context.drawImage(canvas, ...box);
  }
  const { throughout = [], partly = [] } = scene.masked.get(name) ?? {};
  drawPieces(context, pane, throughout, THEME.masked);
  drawPieces(context, pane, partly, THEME.partlyMasked);
  for (const outline of scene.outlines) {
    if (outline.shape.bank === name) drawOutline(context, pane, outline);
  }
  context.restore();
}

function drawPixelAxes(context: Context, pane: Pane): void {
  const [x, y, columns, rows] = pane.part;
  const [left, top, width, height] = pane.box;
  const ticks = (first: number, count: number, most: number) =>
    linearTicks(first, first + count - 1, Math.max(most, 2), 1);
  context.fillStyle = THEME.muted;
  context.textBaseline = "middle";
  context.textAlign = "center";
  for (const column of ticks(x, columns, width / 50)) {
    context.fillText(String(column), pane.toScreen([column + 0.5, y])[0], top + height + 13);
  }
  context.textAlign = "right";
  for (const row of ticks(y, rows, height / 36)) {
    context.fillText(String(row), left - 7, pane.toScreen([x, row + 0.5])[1]);
  }
}

export function drawColourBar(
  context: Context,
  size: Size,
  scale: ColourScale,
  unit: string,
): void {
  const left = size.width - COLOUR_BAR_WIDTH + 8;
  const top = 20;
  const height = size.height - top - 14;
  const gradient = context.createLinearGradient(0, top + height, 0, top);
  for (let level = 0; level < LEVELS; level += 15) {
    gradient.addColorStop(level / (LEVELS - 1), levelColour(level));
  }
  context.fillStyle = gradient;
  context.fillRect(left, top, 12, height);
  context.fillStyle = THEME.muted;
  context.textAlign = "left";
  context.textBaseline = "middle";
  for (const tick of (scale.log ? logTicks : linearTicks)(scale.low, scale.high, height / 36)) {
    const y = Math.round(top + height * (1 - positionOn(scale, tick)));
    context.fillRect(left + 12, y, 3, 1);
    context.fillText(short(tick), left + 18, y);
  }
  context.save();
  context.translate(size.width - 14, top + height / 2);
  context.rotate(-Math.PI / 2);
  context.textAlign = "center";
  context.fillText(unit, 0, 0, height);
  context.restore();
}

export function drawScene(context: Context, size: Size, scene: Scene): void {
  for (const pane of scene.panes) drawPane(context, pane, scene);
  const [only] = scene.panes;
  if (only && scene.panes.length === 1) drawPixelAxes(context, only);
  if (scene.painting) drawColourBar(context, size, scene.painting.scale, scene.unit);
}

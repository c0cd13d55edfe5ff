// Maps, drawn on canvases that only note what they are given.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Reduced } from "../src/api/decode";
import type { Axis } from "../src/api/types";
import { axesIn, cellName } from "../src/model/physics";
import { levelColour, Painter } from "../src/plot/colours";
import { binAt, drawMap } from "../src/plot/map";

class Pixels {
  readonly data: Uint8ClampedArray;
  constructor(columns: number, rows: number) {
    this.data = new Uint8ClampedArray(4 * columns * rows);
  }
}

function paintRow(counts: number[]) {
  let bytes = Buffer.alloc(0);
  const context = { putImageData: ({ data }: Pixels) => (bytes = Buffer.from(data)) };
  const document = { createElement: () => ({ getContext: () => context }) };
  Object.assign(globalThis, { document, ImageData: Pixels, devicePixelRatio: 1 });
  const size = { columns: counts.length, width: counts.length, rows: 1, height: 1 };
  const tile = { ...size, step_x: 1, step_y: 1, bank: null, x: 0, y: 0, offset: 0 };
  const colouring = { log: false, trim: true };
  const painting = new Painter().paint({ tiles: [tile], counts }, () => 1, colouring);
  const colours = counts.map((_, cell) => `#${bytes.toString("hex", 4 * cell, 4 * cell + 3)}`);
  return { tile, painting, colours };
}

test("cells on both sides of 0 have the colours of their values on the bar", () => {
  const { painting, colours } = paintRow([-100, -50, 0, 50, 155]);
  assert.deepEqual(painting.scale, { low: -100, high: 155, log: false });
  assert.deepEqual(colours, [0, 50, 100, 150, 255].map(levelColour));
});

test("the bar of many equal negative cells has two ends", () => {
  const { painting } = paintRow(Array<number>(1000).fill(-5));
  assert.deepEqual(painting.scale, { low: -5, high: 0, log: false });
});

for (const [what, logarithmic, edges] of [
  ["Qz of even wavelengths", true, Array.from({ length: 30 }, (_, at) => 1.013 / (31 - at))],
  ["joined bins, of which the last has fewer", false, [-0.1, 3.9, 7.9, 8.9]],
] as const) {
  test(`the cell above a tick holds its value, for ${what}`, () => {
    const { tile, painting } = paintRow(edges.slice(1).map(() => 1));
    const up: Axis = { quantity: "run_time", low: 0, high: 1, bins: 1, logarithmic: false };
    const [low = 0, high = 0] = [edges.at(0), edges.at(-1)];
    const across: Axis = { quantity: "qz", low, high, bins: tile.columns, logarithmic };
    const scene = { painting, up, across, edges: [[0, 1], edges], unit: "", draft: null };
    const size = { width: 1200, height: 400 };
    const images: number[][] = [];
    const ticks: [value: number, x: number][] = [];
    const noting: Record<string | symbol, unknown> = {
      drawImage: (_: unknown, ...areas: number[]) => images.push(areas),
      fillText: (text: string, x: number) =>
        noting.textAlign === "center" && Number(text) > 0 && ticks.push([Number(text), x]),
    };
    const ignore = () => ({ addColorStop: () => undefined });
    const context = new Proxy(noting, { get: (own, name) => own[name] ?? ignore });
    drawMap(context as unknown as CanvasRenderingContext2D, size, scene);
    assert(ticks.length >= 4);
    for (const [value, x] of ticks) {
      const drawn = images.flatMap(([first = 0, , cells = 0, , left = 0, , width = 0]) =>
        x >= left && x < left + width ? Math.floor(first + ((x - left) / width) * cells) : [],
      );
      const cell = edges.findLastIndex((edge) => edge <= value);
      assert.deepEqual([drawn, binAt(size, tile, scene, [x, 100])[0]], [[cell], cell]);
    }
  });
}

test("a curve's axis of a sensor is not taken for the quantity of that name", () => {
  const axes = ["period", "energy"].map((name) => ({ name, quantity: "sensor", unit: "s" }));
  const names = axesIn({ axes, edges: [] } as unknown as Reduced).map((one) => cellName(one, 2, 3));
  assert.deepEqual(names, ["period 2 to 3 s", "energy 2 to 3 s"]);
});

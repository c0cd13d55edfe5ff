// What the pointer does on the detector image.

import { useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Point, Rectangle, Shape } from "../api/types";
import { useKey, type Size } from "../model/hooks";
import { adjust, MAX_CORNERS } from "../model/route";
import { fitInto, layOut, spanned, type Pane } from "../plot/layout";

export type Tool = "zoom" | "rectangle" | "polygon";

/** A pointer that moves less than this has clicked. */
const CLICK_SLOP = 4;
/** A click this near a polygon's first corner closes it. */
const CLOSING_REACH = 9;
const WHEEL_FACTOR = 1.25;

interface Drag {
  pane: Pane;
  start: Point;
  panning: boolean;
}

const placeOf = (event: MouseEvent): Point => [event.offsetX, event.offsetY];
const distance = (a: Point, b: Point) => Math.hypot(a[0] - b[0], a[1] - b[1]);
const toTenths = ([x, y]: Point): Point => [Math.round(x * 10) / 10, Math.round(y * 10) / 10];

function show({ bank }: Pane, part?: Rectangle): void {
  const zoom = part && fitInto(bank, part);
  const whole = zoom?.[2] === bank.width && zoom[3] === bank.height;
  adjust({ bank: bank.name, zoom: whole ? undefined : zoom });
}

/** Zooms by one step, so that the pixel under the pointer stays there. */
function zoomAround(pane: Pane, size: Size, place: Point, inward: boolean): void {
  const scaled = (side: number) =>
    inward ? Math.max(Math.floor(side / WHEEL_FACTOR), 1) : Math.ceil(side * WHEEL_FACTOR);
  // The new part has other proportions, and so another box on the screen.
  const [next = pane] = layOut([pane.bank], size, [
    0,
    0,
    scaled(pane.part[2]),
    scaled(pane.part[3]),
  ]);
  const [x = 0, y = 0] = pane.toBank(place).map(Math.floor);
  const [across = 0, up = 0] = next.toBank(place).map(Math.floor);
  show(pane, [x - across, y - up, next.part[2], next.part[3]]);
}

function pan({ pane, start }: Drag, place: Point): void {
  const [x, y, columns, rows] = pane.part;
  const [, , width, height] = pane.box;
  const right = ((place[0] - start[0]) * columns) / width;
  const down = ((place[1] - start[1]) * rows) / height;
  show(pane, [x - right, y + down, columns, rows]);
}

/** A polygon that is drawn by clicking its corners. */
function usePolygon(tool: Tool, onShape: (shape: Shape) => void) {
  const [shape, setShape] = useState<{ bank: string; polygon: Point[] } | null>(null);
  const cancel = () => setShape(null);
  const finish = () => {
    if (shape && shape.polygon.length >= 3) onShape(shape);
    cancel();
  };
  const click = (pane: Pane, place: Point) => {
    const corners = shape?.bank === pane.bank.name ? shape.polygon : [];
    const near = (corner: Point | undefined, reach: number) =>
      corner !== undefined && distance(pane.toScreen(corner), place) < reach;
    if (near(corners.at(-1), CLICK_SLOP)) return;
    if (
      corners.length === MAX_CORNERS ||
      (corners.length >= 3 && near(corners[0], CLOSING_REACH))
    ) {
      finish();
    } else {
      setShape({ bank: pane.bank.name, polygon: [...corners, toTenths(pane.toBank(place))] });
    }
  };
  useLayoutEffect(cancel, [tool]);
  useKey("Enter", finish);
  useKey("Escape", cancel);
  return { shape, click, finish };
}

/** Returns the canvas's handlers, the pixel under the pointer, and the shape being drawn. */
export function useGestures(
  panes: Pane[],
  size: Size,
  tool: Tool,
  onShape: (shape: Shape) => void,
) {
  const [pointer, setPointer] = useState<Point | null>(null);
  const drag = useRef<Drag | null>(null);
  const polygon = usePolygon(tool, onShape);
  const paneAt = (place: Point) => panes.find((pane) => pane.holds(place));
  const dragged = ({ pane, start }: Drag, place: Point) => ({
    bank: pane.bank.name,
    rectangle: spanned(pane.toBank(start), pane.toBank(place)),
  });

  const handlers = {
    onPointerDown(event: PointerEvent) {
      const start = placeOf(event);
      const pane = paneAt(start);
      setPointer(start);
      if (!pane || event.button !== 0) return;
      if (tool === "polygon") {
        polygon.click(pane, start);
        return;
      }
      (event.currentTarget as Element).setPointerCapture(event.pointerId);
      drag.current = { pane, start, panning: event.shiftKey && panes.length === 1 };
    },
    onPointerMove(event: PointerEvent) {
      setPointer(placeOf(event));
      if (drag.current?.panning) pan(drag.current, placeOf(event));
    },
    onPointerUp(event: PointerEvent) {
      const ended = drag.current;
      drag.current = null;
      if (!ended || ended.panning) return;
      const shape = dragged(ended, placeOf(event));
      if (tool === "rectangle") onShape(shape);
      else if (distance(ended.start, placeOf(event)) > CLICK_SLOP)
        show(ended.pane, shape.rectangle);
      else if (panes.length > 1) show(ended.pane);
    },
    onPointerLeave(event: PointerEvent) {
      // A finger leaves as it lifts, and its read-out stays until the next touch.
      if (event.pointerType !== "touch") setPointer(null);
    },
    onDblClick: () => (tool === "polygon" ? polygon.finish() : adjust({ zoom: undefined })),
    onWheel(event: WheelEvent) {
      // Zooming may move the bank's edge past the pointer, which must not stop the wheel.
      const [pane] = panes;
      if (!pane || panes.length > 1 || event.deltaY === 0) return;
      event.preventDefault();
      zoomAround(pane, size, placeOf(event), event.deltaY < 0);
    },
  };

  const pane = pointer && paneAt(pointer);
  const place = pointer && pane?.toBank(pointer);
  let draft: Shape | null = tool === "polygon" ? polygon.shape : null;
  if (draft && place && pane?.bank.name === draft.bank) {
    draft = { ...draft, polygon: [...draft.polygon, place] };
  }
  if (drag.current?.panning === false && pointer) draft = dragged(drag.current, pointer);
  const pixel = pane && place ? { bank: pane.bank, at: place.map(Math.floor) as Point } : null;
  return { handlers, pixel, draft };
}

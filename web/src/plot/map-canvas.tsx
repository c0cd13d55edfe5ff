import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Point, Rectangle } from "../api/types";
import { useSize } from "../model/hooks";
import { binAt, drawMap, type MapScene } from "./map";
import { prepare } from "./theme";

const placeOf = ({ offsetX, offsetY }: PointerEvent): Point => [offsetX, offsetY];

function between([x, y]: Point, [otherX, otherY]: Point): Rectangle {
  return [
    Math.min(x, otherX),
    Math.min(y, otherY),
    Math.abs(x - otherX) + 1,
    Math.abs(y - otherY) + 1,
  ];
}

interface Props extends Omit<MapScene, "draft"> {
  seq: number;
  /** Called with the bins that were dragged over, or with nothing after a double click. */
  onZoom: (area?: Rectangle) => void;
  /** Tells the place and the value of the bin under the pointer. */
  readOut: (bin: Point) => ComponentChildren;
}

export function MapCanvas({ seq, onZoom, readOut, ...scene }: Props) {
  const area = useRef<HTMLDivElement>(null);
  const canvas = useRef<HTMLCanvasElement>(null);
  const size = useSize(area);
  const [drag, setDrag] = useState<[Point, Point] | null>(null);
  // A place on the canvas, since a zoom puts another bin there.
  const [pointed, setPointed] = useState<Point | null>(null);
  useLayoutEffect(() => {
    const context = prepare(canvas.current, size);
    if (context) drawMap(context, size, { ...scene, draft: drag && between(...drag) });
  }, [scene.painting, size, drag]);
  const tile = scene.painting.tiles[0]?.tile;
  const binUnder = (place: Point): Point => (tile ? binAt(size, tile, scene, place) : [0, 0]);
  const under = (event: PointerEvent) => binUnder(placeOf(event));
  return (
    <div class="chart map" ref={area}>
      <canvas
        class="fill"
        ref={canvas}
        data-seq={seq}
        onPointerDown={(event) => {
          event.currentTarget.setPointerCapture(event.pointerId);
          setDrag([under(event), under(event)]);
          setPointed(placeOf(event));
        }}
        onPointerMove={(event) => {
          setDrag(drag && [drag[0], under(event)]);
          setPointed(placeOf(event));
        }}
        onPointerLeave={({ pointerType }) => pointerType !== "touch" && setPointed(null)}
        onPointerUp={() => {
          if (drag && String(drag[0]) !== String(drag[1])) onZoom(between(...drag));
          setDrag(null);
        }}
        onPointerCancel={() => setDrag(null)}
        onDblClick={() => onZoom()}
      />
      {pointed && <output class="read-out">{readOut(binUnder(pointed))}</output>}
    </div>
  );
}

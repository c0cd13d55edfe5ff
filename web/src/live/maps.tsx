// A histogram with several axes: a map of its last two, and the cuts along each of those.

import { useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import type { Picture } from "../api/decode";
import type { Axis, Histogram, Point, Rectangle, View } from "../api/types";
import { saveHistogram } from "../model/downloads";
import { measured } from "../model/format";
import { usePicture, useSize } from "../model/hooks";
import {
  axesOf,
  countsUnit,
  divisorIn,
  edge,
  quantityOf,
  sliceDivisors,
  whyNoRate,
} from "../model/physics";
import { adjust, route } from "../model/route";
import type { Session } from "../model/session";
import { BinningMenu } from "../parts/binning-menu";
import { Menu, named } from "../parts/controls";
import { Coverage, Empty, Panel } from "../parts/panel";
import { Painter } from "../plot/colours";
import { binAt, drawMap } from "../plot/map";
import { prepare, THEME } from "../plot/theme";
import { MAX_POINTS, pixelsOf, ScaleSwitch, SpectrumPlot } from "./spectrum";

/** A larger map is shown with neighbouring bins together, until it is zoomed. */
const MAX_CELLS = { columns: 512, rows: 256 };

function between([x, y]: Point, [otherX, otherY]: Point): Rectangle {
  return [
    Math.min(x, otherX),
    Math.min(y, otherY),
    Math.abs(x - otherX) + 1,
    Math.abs(y - otherY) + 1,
  ];
}

function MapPlot({ picture, error }: { picture: Picture | null; error: string | null }) {
  const { per, colours = "log", extremes } = route.value;
  const area = useRef<HTMLDivElement>(null);
  const canvas = useRef<HTMLCanvasElement>(null);
  const size = useSize(area);
  const [drag, setDrag] = useState<[Point, Point] | null>(null);
  const painter = useMemo(() => new Painter(), []);
  const painting = useMemo(() => {
    const colouring = { log: colours === "log", trim: !extremes };
    const ofCell = picture && sliceDivisors(picture, per);
    if (ofCell) {
      const counts = Float32Array.from(
        picture.counts,
        (count, cell) => ofCell(cell) && count / ofCell(cell),
      );
      return painter.paint({ ...picture, counts }, () => 1, colouring);
    }
    return (
      picture && painter.paint(picture, ({ bank }) => divisorIn(picture, bank, per), colouring)
    );
  }, [picture, per, colours, extremes]);
  useLayoutEffect(() => {
    const context = prepare(canvas.current, size);
    const [up, across] = axesOf(picture?.histogram ?? {}).slice(-2);
    const unit = `${countsUnit(per)} per bin`;
    if (context && painting && up && across)
      drawMap(context, size, { painting, up, across, unit, draft: drag && between(...drag) });
  }, [painting, size, drag]);
  const tile = picture?.tiles[0];
  const under = ({ offsetX, offsetY }: PointerEvent): Point =>
    tile ? binAt(size, tile, [offsetX, offsetY]) : [0, 0];
  const blank = picture && painting?.tiles.length === 0 && whyNoRate(picture);
  return (
    <div class="chart" ref={area}>
      <canvas
        class="fill"
        ref={canvas}
        data-seq={picture?.seq}
        onPointerDown={(event) => {
          event.currentTarget.setPointerCapture(event.pointerId);
          setDrag([under(event), under(event)]);
        }}
        onPointerMove={(event) => setDrag(drag && [drag[0], under(event)])}
        onPointerUp={() => {
          if (drag && String(drag[0]) !== String(drag[1])) adjust({ area: between(...drag) });
          setDrag(null);
        }}
        onPointerCancel={() => setDrag(null)}
        onDblClick={() => adjust({ area: undefined })}
      />
      {(error ?? blank) && <Empty>{error ?? blank}</Empty>}
    </div>
  );
}

/** A map's one column, as a spectrum. */
function turned(picture: Picture): Picture {
  const axis = axesOf(picture.histogram).at(-2) ?? null;
  const tiles = picture.tiles.map((tile) => ({
    ...tile,
    x: tile.y,
    width: tile.height,
    step_x: tile.step_y,
    columns: tile.rows,
    rows: 1,
  }));
  return { ...picture, tiles, histogram: { ...picture.histogram, axis } };
}

function Cut({ session, view, axes }: { session: Session; view: View; axes: Axis[] }) {
  const { name, banks } = session.description;
  const [upright, setUpright] = useState(false);
  const whole = { ...view, ...(upright ? { columns: 1 } : { rows: 1 }) };
  const { value, error } = usePicture(session, { columns: MAX_POINTS, rows: MAX_POINTS, ...whole });
  const shown = useMemo(() => {
    // The cut along the other axis stays until this one has come.
    if (value?.tiles[0]?.[upright ? "columns" : "rows"] !== 1) return null;
    return upright ? turned(value) : value;
  }, [value, upright]);
  const along = (index: number) => `Along ${axes.map(quantityOf).at(index)?.label ?? ""}`;
  const controls = (
    <>
      <Menu
        label="Direction"
        options={[
          [false, along(-1)],
          [true, along(-2)],
        ]}
        value={upright}
        onChange={setUpright}
      />
      <span class="muted">the sum across what the map shows</span>
    </>
  );
  const downloads = value && {
    name: [name, view.histogram, "cut"],
    extent: () => value,
    saveCsv: () => saveHistogram(name, whole, route.value.per),
  };
  return (
    <Panel title="Cut" controls={controls} downloads={downloads ?? undefined}>
      <SpectrumPlot
        loading={{ value: shown, error, banks }}
        colour={THEME.accent}
        log={route.value.counts === "log"}
      />
      <footer>
        <Coverage picture={value} />
      </footer>
    </Panel>
  );
}

/** Chooses the bins of the first of three axes that are summed. */
function Layers({ axis }: { axis: Axis }) {
  const [first, last] = route.value.layers ?? [0, axis.bins - 1];
  const { label, unit } = quantityOf(axis);
  // The page renders often, which must not undo what is being typed.
  return useMemo(() => {
    const field = (name: string, bin: number, layers: (chosen: number) => [number, number]) => (
      <input
        type="number"
        aria-label={name}
        min={0}
        max={axis.bins - 1}
        value={bin}
        onChange={({ currentTarget: input }) => {
          if (input.reportValidity()) adjust({ layers: layers(Number(input.value)) });
        }}
      />
    );
    return (
      <span class="muted">
        {label} bins {field("First layer", first, (bin) => [bin, Math.max(bin, last)])} to{" "}
        {field("Last layer", last, (bin) => [Math.min(first, bin), bin])}:{" "}
        {measured(edge(axis, first), 5)} to {measured(edge(axis, Math.min(last + 1, axis.bins)), 5)}{" "}
        {unit}
      </span>
    );
  }, [first, last, JSON.stringify(axis)]);
}

function MapAndCut({
  session,
  all,
  histogram,
}: {
  session: Session;
  all: Histogram[];
  histogram: Histogram;
}) {
  const { area, layers, per, colours = "log" } = route.value;
  const { name } = session.description;
  const axes = axesOf(histogram);
  const outer = axes.at(-3);
  const view: View = {
    ...session.viewOf(histogram.name),
    map: true,
    bank: histogram.groups_per_bank > 0 ? route.value.bank : undefined,
    ...(area && { x: area[0], y: area[1], width: area[2], height: area[3] }),
    ...(outer && layers && { layer: layers[0], layers: layers[1] - layers[0] + 1 }),
  };
  const { value: picture, error } = usePicture(session, { ...view, ...MAX_CELLS, coarse: true });
  const controls = (
    <>
      <Menu
        label="Map of"
        options={named(all)}
        value={histogram.name}
        onChange={(map) => adjust({ map, area: undefined, layers: undefined })}
      />
      <BinningMenu session={session} name={histogram.name} />
      <ScaleSwitch value={colours} onChange={(chosen) => adjust({ colours: chosen })} />
      {outer && <Layers axis={outer} />}
      {area && <button onClick={() => adjust({ area: undefined })}>Zoom out</button>}
      <span class="muted">{pixelsOf(histogram, view.bank)}</span>
    </>
  );
  const downloads = picture && {
    name: [name, histogram.name],
    extent: () => picture,
    saveCsv: () => saveHistogram(name, view, per),
  };
  return (
    <>
      <Panel title="Map" class="maps" controls={controls} downloads={downloads ?? undefined}>
        <MapPlot picture={picture} error={error} />
        <footer>
          <Coverage picture={picture} />
          <span>Drag to zoom and cut</span>
        </footer>
      </Panel>
      <Cut session={session} view={view} axes={axes} />
    </>
  );
}

export function Maps({ session }: { session: Session }) {
  const all = session.histograms.value?.filter((one) => axesOf(one).length > 1) ?? [];
  const histogram = all.find(({ name }) => name === route.value.map) ?? all[0];
  return histogram ? <MapAndCut session={session} all={all} histogram={histogram} /> : null;
}

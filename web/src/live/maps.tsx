// A histogram with several axes: a map of its last two, and the cuts along each of those.

import { useMemo, useRef } from "preact/hooks";
import type { Picture } from "../api/decode";
import type { Axis, Histogram, Point, View } from "../api/types";
import { saveHistogram } from "../model/downloads";
import { measured, withError } from "../model/format";
import { usePicture, usePictures, useShownBinning } from "../model/hooks";
import {
  axesOf,
  cellName,
  countsUnit,
  divisorIn,
  edge,
  isOfPulse,
  quantityOf,
  rowOf,
  sliceDivisors,
  whyNoRate,
} from "../model/physics";
import { adjust, route, type Route } from "../model/route";
import type { Session } from "../model/session";
import { subjectOf, useRebin, zoomedBins } from "../model/zoom";
import { BinningMenu } from "../parts/binning-menu";
import { Menu, named, ScaleSwitch, Tick } from "../parts/controls";
import { Coverage, Empty, Panel, type Downloads } from "../parts/panel";
import { Painter } from "../plot/colours";
import { MapCanvas } from "../plot/map-canvas";
import { THEME } from "../plot/theme";
import { MAX_POINTS, pixelsOf, SpectrumPlot } from "./spectrum";

/** More slices than this are shown side by side with neighbours together. */
const MAX_APART = 6;
/** A larger map is shown with neighbouring bins together, until it is zoomed. */
const MAX_CELLS = { columns: 512, rows: 256 };

/** Each cell's counts over its exposure. The painter makes a mean of that over the cell's bins. */
function ratesOf(picture: Picture, per: string | undefined): Float32Array | null {
  const [tile] = picture.tiles;
  const ofCell = sliceDivisors(picture, per);
  const common = divisorIn(picture, tile?.bank ?? null, per);
  if (!tile || !(ofCell ?? common)) return null;
  const [up, across] = axesOf(picture.histogram).slice(-2).map(isOfPulse);
  return Float32Array.from(picture.counts, (count, cell) => {
    if (!ofCell) return count / common;
    const [row, column] = [Math.floor(cell / tile.columns), cell % tile.columns];
    const high = up ? Math.min(tile.step_y, tile.height - row * tile.step_y) : 1;
    const wide = across ? Math.min(tile.step_x, tile.width - column * tile.step_x) : 1;
    return ofCell(cell) > 0 ? (count * high * wide) / ofCell(cell) : NaN;
  });
}

/** The map's cells may join bins and be coarse, so this asks for the one bin. */
function BinReading({ session, view, bin: [x, y] }: { session: Session; view: View; bin: Point }) {
  const only = { x, y, width: 1, height: 1, coarse: false };
  const { value: picture, error } = usePicture(session, { ...view, ...only });
  const [up, across] = axesOf(picture?.histogram ?? {}).slice(-2);
  const tile = picture?.tiles[0];
  if (!picture || !up || !across || tile?.x !== x || tile.y !== y) return <>{error ?? "…"}</>;
  const { per } = route.value;
  const over = sliceDivisors(picture, per)?.(0) ?? divisorIn(picture, tile.bank, per);
  const value = withError(over > 0 ? picture.total / over : NaN, Math.sqrt(picture.total) / over);
  return <>{`${sliceName(across, x, 1)}, ${sliceName(up, y, 1)}: ${value}`}</>;
}

type Framing = Pick<Route, "area" | "layers">;

interface MapProps {
  session: Session;
  /** These three have an item for each map. */
  views: View[];
  pictures: Picture[];
  titles: string[];
  onFrame: (change: Framing) => void;
}

/** Its maps share one colour scale. */
function MapPlot({ session, views, pictures, titles, onFrame }: MapProps) {
  const { per, colours = "log", extremes } = route.value;
  const painter = useMemo(() => new Painter(), []);
  const paintings = useMemo(() => {
    const counts = new Float32Array(pictures.reduce((sum, one) => sum + one.counts.length, 0));
    let next = 0;
    const tiles = pictures.flatMap((picture) => {
      const [rates, offset] = [ratesOf(picture, per), next];
      if (!rates) return [];
      counts.set(rates, offset);
      next += rates.length;
      return picture.tiles.map((tile) => ({ ...tile, offset }));
    });
    const all = painter.paint({ tiles, counts }, () => 1, {
      log: colours === "log",
      trim: !extremes,
    });
    return all.tiles.map((tile) => ({ scale: all.scale, tiles: [tile] }));
  }, [...pictures, per, colours, extremes]);
  const [first] = pictures;
  const [up, across] = axesOf(first?.histogram ?? {}).slice(-2);
  if (!first || !up || !across || paintings.length < pictures.length)
    return <Empty>{first && whyNoRate(first)}</Empty>;
  const scene = { up, across, unit: `${countsUnit(per)} per bin`, seq: first.seq };
  return (
    <div class={`slices ${paintings.length > 1 ? "several" : ""}`}>
      {paintings.map((painting, index) => (
        <div class="strip">
          {paintings.length > 1 && (
            <div class="legend">
              <span>{titles[index]}</span>
            </div>
          )}
          <MapCanvas
            {...scene}
            painting={painting}
            onZoom={(area) => onFrame({ area })}
            readOut={(bin) =>
              views[index] && <BinReading session={session} view={views[index]} bin={bin} />
            }
          />
        </div>
      ))}
    </div>
  );
}

function sliceName(axis: Axis, first: number, bins: number): string {
  return cellName(axis, edge(axis, first), edge(axis, first + bins));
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

function CutControls({ axes }: { axes: Axis[] }) {
  const along = (index: number) => `Along ${axes.map(quantityOf).at(index)?.label ?? ""}`;
  return (
    <>
      <Menu<Route["cut"]>
        label="Direction"
        options={[
          ["across", along(-1)],
          ["upright", along(-2)],
          ["apart", "Slices side by side"],
        ]}
        value={route.value.cut ?? "across"}
        onChange={(cut) => adjust({ cut })}
      />
      <span class="muted">the sum across what the map shows</span>
    </>
  );
}

function Cut({ session, view, histogram }: { session: Session; view: View; histogram: Histogram }) {
  const axes = axesOf(useShownBinning(session, histogram) ?? histogram);
  const { name } = session.description;
  const { banks } = session.makeup;
  const { cut: way = "across" } = route.value;
  const upright = way === "upright";
  const whole = {
    ...view,
    ...(upright ? { columns: 1 } : { rows: way === "apart" ? MAX_APART : 1 }),
  };
  const axis = axes.at(upright ? -2 : -1);
  const part = zoomedBins(subjectOf("Cut", view.histogram), view, axis, !upright);
  const most = { columns: MAX_POINTS, rows: MAX_POINTS };
  const { value, error } = usePicture(session, { ...most, ...whole, ...part });
  const [shown, ...others] = useMemo(() => {
    const [tile, up] = [value?.tiles[0], axes.at(-2)];
    // The cut along the other axis stays until this one has come.
    if (!value || !tile || !up || (upright ? tile.columns > 1 : tile.rows > (whole.rows ?? 1)))
      return [];
    return Array.from({ length: upright ? 1 : tile.rows }, (_, row) => ({
      value: upright ? turned(value) : rowOf(value, row),
      error: null,
      label: sliceName(
        up,
        tile.y + row * tile.step_y,
        Math.min(tile.step_y, tile.height - row * tile.step_y),
      ),
    }));
  }, [value, way]);
  const controls = <CutControls axes={axes} />;
  const word = way === "apart" ? "slices" : `cut-along-${axis?.sensor ?? axis?.quantity}`;
  const downloads = value && {
    name: [name, view.histogram, word],
    extent: () => value,
    counted: value,
    saveCsv: () => saveHistogram(name, whole, route.value.per, { word }),
  };
  return (
    <Panel
      title="Cut"
      shown={view.histogram}
      controls={controls}
      downloads={downloads ?? undefined}
    >
      <SpectrumPlot
        loading={{ value: shown?.value ?? null, error, banks }}
        label={shown?.label}
        others={others}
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
function Layers(props: { axis: Axis; chosen: [number, number]; onFrame: MapProps["onFrame"] }) {
  const {
    axis,
    chosen: [first, last],
  } = props;
  const latest = useRef(props);
  latest.current = props;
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
          if (input.reportValidity())
            latest.current.onFrame({ layers: layers(Number(input.value)) });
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

function slicesOf(view: View, [first, last]: [number, number]) {
  const step = Math.ceil((last - first + 1) / MAX_APART);
  return Array.from({ length: Math.ceil((last - first + 1) / step) }, (_, index) => {
    const layer = first + index * step;
    const layers = Math.min(step, last + 1 - layer);
    return { ...view, columns: 128, rows: 128, coarse: true, layer, layers };
  });
}

function downloadsOf(
  session: Session,
  picture: Picture,
  view: View,
  shown: View[],
  titles: string[],
): Downloads {
  const { name } = session.description;
  const slices = shown.map(({ layer, layers }, at): [string, View] => [
    titles[at] ?? "",
    { ...view, layer, layers },
  ]);
  const word = slices.length > 0 ? "side-by-side" : undefined;
  return {
    name: [name, view.histogram],
    extent: () => picture,
    counted: picture,
    saveCsv: () => saveHistogram(name, view, route.value.per, { word, slices }),
  };
}

/** The address's, unless that is of another map, or of bins that this one does not have. */
function framingOf(histogram: Histogram): Framing {
  const { map = histogram.name, area, layers } = route.value;
  const firsts = [area?.[0], area?.[1], layers?.[0]];
  const fits = [...axesOf(histogram)].reverse().every(({ bins }, at) => (firsts[at] ?? 0) < bins);
  return map === histogram.name && fits ? { area, layers } : {};
}

function MapAndCut(props: { session: Session; all: Histogram[]; histogram: Histogram }) {
  const { session, all, histogram } = props;
  const { apart, colours = "log" } = route.value;
  const outer = axesOf(histogram).at(-3);
  const { area, layers } = framingOf(histogram);
  const onFrame = (change: Framing) => adjust({ map: histogram.name, area, layers, ...change });
  useRebin(histogram, { area: undefined, layers: undefined });
  const view: View = {
    ...session.viewOf(histogram.name),
    map: true,
    bank: histogram.groups_per_bank > 0 ? route.value.bank : undefined,
    ...(area && { x: area[0], y: area[1], width: area[2], height: area[3] }),
    ...(outer && layers && { layer: layers[0], layers: layers[1] - layers[0] + 1 }),
  };
  const { value: picture, error } = usePicture(session, { ...view, ...MAX_CELLS, coarse: true });
  const slices = outer && apart ? slicesOf(view, layers ?? [0, outer.bins - 1]) : [];
  const sliced = usePictures(session, slices).map(({ value }) => value);
  const pictures = (slices.length > 0 ? sliced : [picture]).filter((one) => one !== null);
  const titles = outer ? slices.map((one) => sliceName(outer, one.layer, one.layers)) : [];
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
      {outer && <Layers axis={outer} chosen={layers ?? [0, outer.bins - 1]} onFrame={onFrame} />}
      {outer && (
        <Tick label="Side by side" value={apart} onChange={(on) => adjust({ apart: on })} />
      )}
      {area && <button onClick={() => onFrame({ area: undefined })}>Zoom out</button>}
      <span class="muted">{pixelsOf(histogram, view.bank)}</span>
    </>
  );
  const downloads = picture && downloadsOf(session, picture, view, slices, titles);
  return (
    <>
      <Panel title="Map" class="maps" controls={controls} downloads={downloads ?? undefined}>
        {pictures.length < Math.max(slices.length, 1) ? (
          <Empty>{error}</Empty>
        ) : (
          <MapPlot
            session={session}
            views={slices.length > 0 ? slices : [view]}
            pictures={pictures}
            titles={titles}
            onFrame={onFrame}
          />
        )}
        <footer>
          <Coverage picture={picture} />
          <span>Drag to zoom and cut</span>
        </footer>
      </Panel>
      <Cut session={session} view={view} histogram={histogram} />
    </>
  );
}

export function Maps({ session }: { session: Session }) {
  const all = session.histograms.value?.filter((one) => axesOf(one).length > 1) ?? [];
  const histogram = all.find(({ name }) => name === route.value.map) ?? all[0];
  return histogram ? <MapAndCut session={session} all={all} histogram={histogram} /> : null;
}

import { useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import type { Picture } from "../api/decode";
import type { Bank, Histogram, MaskHeader, Point, Shape, State, Tile, View } from "../api/types";
import { saveHistogram } from "../model/downloads";
import { exact, measured, plural } from "../model/format";
import { namesIn } from "../model/history";
import { useMask, usePicture, useSize, type Loading, type Size } from "../model/hooks";
import { notify } from "../model/notices";
import { countsUnit, divisor, divisorIn, exposureOf, hasGaps, NO_EXPOSURE } from "../model/physics";
import { adjust, MAX_REGIONS, route } from "../model/route";
import type { Session } from "../model/session";
import { BinningMenu } from "../parts/binning-menu";
import { Menu, named, ScaleSwitch, Switch, type Option } from "../parts/controls";
import { Coverage, Empty, Panel } from "../parts/panel";
import { Painter } from "../plot/colours";
import { layOut, maskedPieces, pixelId, pixelsAmong, type Pane } from "../plot/layout";
import { drawScene, type Outline } from "../plot/scene";
import { prepare, regionName, seriesColour, THEME } from "../plot/theme";
import { useGestures, type Tool } from "./gestures";

/** At a byte a cell and 10 Hz, this leaves a quarter of a viewer's 2 MB/s for the spectra. */
const MAX_CELLS = 150_000;

const TOOLS: Option<Tool>[] = [
  ["zoom", "Zoom"],
  ["rectangle", "Rectangle"],
  ["polygon", "Polygon"],
];

function hint(tool: Tool, banks: number): string {
  if (tool === "rectangle") return "Drag over a bank to make a region";
  if (tool === "polygon") return "Click the corners, then the first one again";
  if (banks > 1) return "Click or drag to zoom in";
  return "Drag or scroll to zoom, shift-drag to move, double-click to reset";
}

/** Asks for no more cells than the screen can show, and than fit in `MAX_CELLS`. */
function viewOf(panes: Pane[], whole: View): View {
  const most = (side: 2 | 3) => Math.max(...panes.map((pane) => pane.part[side]));
  const stepToFit = (side: 2 | 3) =>
    Math.max(...panes.map(({ part, box }) => Math.ceil(part[side] / box[side] / devicePixelRatio)));
  let [stepX, stepY] = [stepToFit(2), stepToFit(3)];
  const [width, height] = [most(2), most(3)];
  while (panes.length * Math.ceil(width / stepX) * Math.ceil(height / stepY) > MAX_CELLS) {
    if (stepY >= height || (stepX <= stepY && stepX < width)) stepX++;
    else stepY++;
  }
  const size = { columns: Math.ceil(width / stepX), rows: Math.ceil(height / stepY) };
  return { ...whole, ...partOf(panes), ...size, coarse: true };
}

function partOf([first, ...others]: Pane[]): Partial<View> {
  if (!first || others.length > 0) return {};
  const [x, y, width, height] = first.part;
  return { bank: first.bank.name, x, y, width, height };
}

function whyBlank(state: State, image: Histogram | undefined): string | null {
  if (!image) return "This instrument has no detector image.";
  return state.live ? null : "Waiting for the first pulses.";
}

function addRegion(shape: Shape): void {
  const regions = route.value.regions ?? [];
  const free = [...Array(MAX_REGIONS).keys()].find((i) => !regions.some((r) => r.index === i));
  if (free === undefined) notify("warn", `There can be ${MAX_REGIONS} regions. Remove one first.`);
  else adjust({ regions: [...regions, { index: free, shape }] });
}

/** The image's colours may be approximate, so the pixel's count is a view of its own. */
function ReadOut(props: { session: Session; view: View; bank: Bank; at: Point }) {
  const { session, view, bank, at } = props;
  const [x, y] = at;
  const one = { ...view, bank: bank.name, x, y, width: 1, height: 1 };
  const picture = usePicture(session, one).value;
  const tile = picture?.tiles[0];
  const { per } = route.value;
  let value = "…";
  if (picture && tile?.bank === bank.name && tile.x === x && tile.y === y) {
    const scale = divisorIn(picture, bank.name, per);
    value = `${exact(picture.total)} counts`;
    if (per && scale > 0) value += ` = ${measured(picture.total / scale, 6)} ${countsUnit(per)}`;
    if (picture.partly_masked_cells?.length) value += ", masked part of the time";
  }
  return (
    <output aria-label="Pixel">
      {bank.name} · x {x}, y {y} · id {pixelId(bank, at)} · <b>{value}</b>
    </output>
  );
}

function gapsOf(picture: Picture): Record<string, string> {
  const { divisors, exposure } = picture;
  const brief = Object.entries(divisors?.banks ?? {}).filter(([bank]) => hasGaps(picture, bank));
  const words = (seconds: number) =>
    seconds === 0 ? "not live" : `live ${measured(seconds)} of ${measured(exposure.seconds)} s`;
  return Object.fromEntries(brief.map(([bank, { seconds }]) => [bank, words(seconds)]));
}

interface ImageProps {
  session: Session;
  panes: Pane[];
  size: Size;
  picture: Picture | null;
  mask: MaskHeader | null;
  draft: Shape | null;
}

function useImage({ session, panes, size, picture, mask, draft }: ImageProps) {
  const canvas = useRef<HTMLCanvasElement>(null);
  const { per, colours, extremes, regions = [] } = route.value;
  const painter = useMemo(() => new Painter(), []);
  const painting = useMemo(() => {
    if (!picture) return null;
    const divisorOf = (tile: Tile) => divisor(per, exposureOf(picture, tile.bank));
    const colouring = { log: colours !== "linear", trim: !extremes };
    return picture.tiles.some(divisorOf) ? painter.paint(picture, divisorOf, colouring) : null;
  }, [picture, per, colours, extremes]);
  const masked = useMemo(() => {
    const piecesOf = (bank: Bank) => ({
      throughout: maskedPieces(bank, mask?.masked ?? []),
      partly: maskedPieces(bank, mask?.partly_masked ?? []),
    });
    return new Map(session.makeup.banks.map((bank) => [bank.name, piecesOf(bank)]));
  }, [session.makeup, mask]);
  const open = picture?.complete === false ? session.openWindows() : [];
  const partial = session.banksOf(namesIn(open, (slot) => slot.incompleteSources));
  const gaps = picture ? gapsOf(picture) : {};
  const outlines: Outline[] = regions.map(({ shape, index }) => ({
    shape,
    label: regionName(index),
    colour: seriesColour(index),
  }));
  if (draft) outlines.push({ shape: draft, label: "", colour: THEME.text });

  useLayoutEffect(() => {
    const context = prepare(canvas.current, size);
    const unit = `${countsUnit(per)} per pixel`;
    if (context)
      drawScene(context, size, { panes, painting, unit, masked, partial, gaps, outlines });
  }, [panes, painting, masked, JSON.stringify([partial, gaps, outlines])]);
  return { canvas, blank: picture !== null && painting === null };
}

function MaskNote({ banks, mask }: { banks: Bank[]; mask: Loading<MaskHeader> }) {
  const partly = useMemo(() => pixelsAmong(banks, mask.value?.partly_masked ?? []), [banks, mask]);
  const note =
    mask.error === null
      ? `${plural(partly, "pixel")} masked part of the time`
      : "Its mask is not known";
  if (partly === 0 && mask.error === null) return null;
  return (
    <span class="warn" title={mask.error ?? note}>
      {note}
    </span>
  );
}

function DetectorControls(props: { banks: Bank[]; tool: Tool; onTool: (tool: Tool) => void }) {
  const { bank, zoom, extremes, colours = "log" } = route.value;
  return (
    <>
      {props.banks.length > 1 && (
        <Menu
          label="Bank"
          options={[[undefined, "All banks"], ...named(props.banks)]}
          value={bank}
          onChange={(chosen) => adjust({ bank: chosen, zoom: undefined })}
        />
      )}
      <Switch label="Tool" options={TOOLS} value={props.tool} onChange={props.onTool} />
      <ScaleSwitch value={colours} onChange={(chosen) => adjust({ colours: chosen })} />
      <label class="muted" title="Hot and faint pixels do not set the ends of the colour bar">
        <input
          type="checkbox"
          checked={!extremes}
          onChange={() => adjust({ extremes: extremes ? undefined : true })}
        />
        Trim
      </label>
      {(zoom ?? (props.banks.length > 1 && bank)) && (
        <button onClick={() => adjust({ zoom: undefined, bank: zoom && bank })}>Zoom out</button>
      )}
    </>
  );
}

export function Detector({ session }: { session: Session }) {
  const { name } = session.description;
  const { banks } = session.makeup;
  const { bank, zoom, per } = route.value;
  const area = useRef<HTMLDivElement>(null);
  const size = useSize(area);
  const [tool, setTool] = useState<Tool>("zoom");
  const panes = useMemo(() => {
    const chosen = banks.filter((candidate) => candidate.name === bank);
    return layOut(chosen.length > 0 ? chosen : banks, size, zoom);
  }, [banks, bank, size, String(zoom)]);
  const images = session.histograms.value?.filter((histogram) => histogram.axis === null) ?? [];
  const image = images.find((one) => one.name === route.value.image) ?? images[0];
  const whole = image ? session.viewOf(image.name) : null;
  const view = whole && size.width > 0 && panes.length > 0 ? viewOf(panes, whole) : null;
  const mask = useMask(session, whole);
  const { value: picture, error } = usePicture(session, view);
  const { handlers, pixel, draft } = useGestures(panes, size, tool, (shape) => {
    addRegion(shape);
    setTool("zoom");
  });
  const { canvas, blank } = useImage({ session, panes, size, picture, mask: mask.value, draft });
  const absent = !picture && session.state.value && whyBlank(session.state.value, image);
  const problem = error ?? (blank ? NO_EXPOSURE : absent);
  const downloads = picture &&
    whole && {
      name: [name, whole.histogram],
      extent: () => picture,
      counted: picture,
      saveCsv: () => saveHistogram(name, { ...whole, ...partOf(panes) }, per),
    };
  const controls = (
    <>
      <DetectorControls banks={banks} tool={tool} onTool={setTool} />
      {images.length > 1 && (
        <Menu
          label="Image"
          options={named(images)}
          value={image?.name}
          onChange={(chosen) => adjust({ image: chosen })}
        />
      )}
      <BinningMenu session={session} name={image?.name} />
    </>
  );

  return (
    <Panel title="Detector" class="detector" controls={controls} downloads={downloads ?? undefined}>
      <div class="chart" ref={area}>
        <canvas class="fill" ref={canvas} data-seq={picture?.seq} {...handlers} />
        {problem && <Empty>{problem}</Empty>}
      </div>
      <footer>
        {pixel && whole ? (
          <ReadOut session={session} view={whole} {...pixel} />
        ) : (
          <Coverage picture={picture} />
        )}
        {pixel !== null || tool !== "zoom" ? (
          <span>{hint(tool, panes.length)}</span>
        ) : (
          picture && <MaskNote banks={banks} mask={mask} />
        )}
      </footer>
    </Panel>
  );
}

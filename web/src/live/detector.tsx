import { useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import type { Picture } from "../api/decode";
import type { Bank, Histogram, Point, Shape, State, View } from "../api/types";
import { saveHistogram } from "../model/downloads";
import { exact, measured } from "../model/format";
import { namesIn } from "../model/history";
import { usePicture, useSize, type Size } from "../model/hooks";
import { notify } from "../model/notices";
import { countsUnit, divisor } from "../model/physics";
import { adjust, MAX_REGIONS, route } from "../model/route";
import type { Session } from "../model/session";
import { Menu, named, Switch, type Option } from "../parts/controls";
import { coverage, Empty, Panel } from "../parts/panel";
import { Painter } from "../plot/colours";
import { layOut, maskedPieces, pixelId, type Pane } from "../plot/layout";
import { drawScene, type Outline } from "../plot/scene";
import { prepare, regionName, seriesColour, THEME } from "../plot/theme";
import { useGestures, type Tool } from "./gestures";
import { NO_EXPOSURE, ScaleSwitch } from "./spectrum";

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
function viewOf(panes: Pane[], histogram: string, sum: string): View {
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
  return { histogram, sum, ...partOf(panes), ...size, coarse: true };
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
  const { histogram, sum } = view;
  const one = { histogram, sum, bank: bank.name, x, y, width: 1, height: 1 };
  const picture = usePicture(session, one).value;
  const tile = picture?.tiles[0];
  const { per } = route.value;
  let value = "…";
  if (picture && tile?.bank === bank.name && tile.x === x && tile.y === y) {
    const scale = divisor(per, picture.exposure);
    value = `${exact(picture.total)} counts`;
    if (per && scale > 0) value += ` = ${measured(picture.total / scale, 6)} ${countsUnit(per)}`;
  }
  return (
    <output aria-label="Pixel">
      {bank.name} · x {x}, y {y} · id {pixelId(bank, at)} · <b>{value}</b>
    </output>
  );
}

interface ImageProps {
  session: Session;
  panes: Pane[];
  size: Size;
  picture: Picture | null;
  draft: Shape | null;
}

function useImage({ session, panes, size, picture, draft }: ImageProps) {
  const canvas = useRef<HTMLCanvasElement>(null);
  const { per, colours, extremes, regions = [] } = route.value;
  const painter = useMemo(() => new Painter(), []);
  const painting = useMemo(() => {
    const scale = picture ? divisor(per, picture.exposure) : 0;
    const colouring = { log: colours !== "linear", trim: !extremes };
    return picture && scale > 0 ? painter.paint(picture, scale, colouring) : null;
  }, [picture, per, colours, extremes]);
  const mask = session.state.value?.mask ?? [];
  const masked = useMemo(
    () => new Map(session.description.banks.map((bank) => [bank.name, maskedPieces(bank, mask)])),
    [session, JSON.stringify(mask)],
  );
  const open = picture?.complete === false ? session.openWindows() : [];
  const partial = session.banksOf(namesIn(open, (slot) => slot.incompleteSources));
  const outlines: Outline[] = regions.map(({ shape, index }) => ({
    shape,
    label: regionName(index),
    colour: seriesColour(index),
  }));
  if (draft) outlines.push({ shape: draft, label: "", colour: THEME.text });

  useLayoutEffect(() => {
    const context = prepare(canvas.current, size);
    const unit = `${countsUnit(per)} per pixel`;
    if (context) drawScene(context, size, { panes, painting, unit, masked, partial, outlines });
  }, [panes, painting, masked, JSON.stringify([partial, outlines])]);
  return { canvas, blank: picture !== null && painting === null };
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
  const { name, banks } = session.description;
  const { bank, zoom, per } = route.value;
  const area = useRef<HTMLDivElement>(null);
  const size = useSize(area);
  const [tool, setTool] = useState<Tool>("zoom");
  const panes = useMemo(() => {
    const chosen = banks.filter((candidate) => candidate.name === bank);
    return layOut(chosen.length > 0 ? chosen : banks, size, zoom);
  }, [banks, bank, size, String(zoom)]);
  const image = session.histograms.value?.find((histogram) => histogram.axis === null);
  const ready = image && size.width > 0 && panes.length > 0;
  const view = ready ? viewOf(panes, image.name, session.sum.value) : null;
  const { value: picture, error } = usePicture(session, view);
  const { handlers, pixel, draft } = useGestures(panes, tool, (shape) => {
    addRegion(shape);
    setTool("zoom");
  });
  const { canvas, blank } = useImage({ session, panes, size, picture, draft });
  const absent = !picture && session.state.value && whyBlank(session.state.value, image);
  const problem = error ?? (blank ? NO_EXPOSURE : absent);
  const downloads = picture &&
    view && {
      name: [name, view.histogram, session.sum.value],
      caption: `${name} · ${coverage(picture)}`,
      saveCsv: () =>
        saveHistogram(name, { histogram: view.histogram, sum: view.sum, ...partOf(panes) }, per),
    };

  return (
    <Panel
      title="Detector"
      class="detector"
      controls={<DetectorControls banks={banks} tool={tool} onTool={setTool} />}
      downloads={downloads ?? undefined}
    >
      <div class="chart" ref={area}>
        <canvas class="fill" ref={canvas} data-seq={picture?.seq} {...handlers} />
        {problem && <Empty>{problem}</Empty>}
      </div>
      <footer>
        {pixel && view ? (
          <ReadOut session={session} view={view} {...pixel} />
        ) : (
          <output aria-label="Coverage">{picture && coverage(picture)}</output>
        )}
        {(pixel !== null || tool !== "zoom") && <span>{hint(tool, panes.length)}</span>}
      </footer>
    </Panel>
  );
}

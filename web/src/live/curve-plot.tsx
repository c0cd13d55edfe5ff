// Draws the curves that a gateway has reduced.

import { useMemo } from "preact/hooks";
import type { Reduced } from "../api/decode";
import type { Point, Rectangle, View } from "../api/types";
import { meansOf, unitOf } from "../model/curve-cells";
import { ofRun, saveCurve } from "../model/downloads";
import { describeExtent, withCaveats } from "../model/extent";
import { joining, measured, withError } from "../model/format";
import { useCurves, type Loading } from "../model/hooks";
import { useMaskCaveats } from "../model/other-masks";
import {
  axesIn,
  cellName,
  centreOf,
  describeCuts,
  quantityOf,
  titleOf,
  type Curve,
} from "../model/physics";
import type { Session } from "../model/session";
import { Empty, type Downloads } from "../parts/panel";
import { Chart, Legend, type ChartProps } from "../plot/chart";
import { Painter } from "../plot/colours";
import { MapCanvas } from "../plot/map-canvas";
import { seriesColour, THEME } from "../plot/theme";

/** With more rows, it is drawn as a map. */
const MAX_LINES = 6;

type Curves = (Loading<Reduced> & { label: string })[];

interface Watching {
  /** The part that is shown, and its most cells. Downloads have all of the view. */
  cells?: Partial<View>;
  /** Their curves are laid over it. */
  runs?: number[];
  /** What its files' names call it. */
  word?: string;
}

export function isMap({ axes }: Reduced): boolean {
  return axes.length > 1 && (axes[0]?.cells ?? 0) > MAX_LINES;
}

function hasBinsOf(own: Reduced, other: Reduced | null): boolean {
  return String(other?.edges) === String(own.edges);
}

/** Watches a view's curve, and the same of some other runs. */
export function useCurve(
  session: Session,
  view: View | null,
  { cells = { columns: 4096 }, runs = [], word = "curve" }: Watching,
): { curves: Curves; downloads?: Downloads } {
  const views = view ? [view, ...runs.map((run) => ofRun(view, run))] : [];
  // With solid angles, each run's own mask is allowed for.
  const caveats = useMaskCaveats(session, view?.curve?.incident === undefined ? view : null, runs);
  const labels = ["Shown", ...runs.map((run, at) => withCaveats(`Run ${run}`, caveats[at] ?? []))];
  const curves = useCurves(
    session,
    views.map((one) => ({ ...one, ...cells })),
  ).map((one, at) => ({ ...one, label: labels[at] ?? "" }));
  const own = curves[0]?.value;
  if (!view || !own) return { curves };
  const { name } = session.description;
  const shown = runs.filter((_, at) => hasBinsOf(own, curves[at + 1]?.value ?? null));
  const saveCsv = () => saveCurve(name, view, { format: "csv" }, { word, runs: shown });
  return {
    curves,
    downloads: { name: [name, view.histogram, word], extent: () => own, counted: own, saveCsv },
  };
}

function linesOf(curve: Reduced): Curve[] {
  const axis = axesIn(curve).at(-1);
  if (!axis) return [];
  const along = [...(curve.edges.at(-1) ?? [])];
  const cells = along.slice(1).map((to, cell): [number, number] => [along[cell] ?? 0, to]);
  const x = cells.map(([from, to]) => (from + to) / 2);
  const centres = cells.map((cell) => centreOf(axis, ...cell));
  const { values, errors, bins } = meansOf(curve);
  return Array.from({ length: values.length / x.length }, (_, row) => {
    const own = (all: number[]) => all.slice(row * x.length, (row + 1) * x.length);
    const y = own(values).map((value) => (Number.isNaN(value) ? null : value));
    const bars = own(errors).map((error) => error || 0);
    return { x, centres, bins: own(bins), inSingle: true, y, errors: bars };
  });
}

interface Props {
  curves: Curves;
  log: boolean;
  onZoom?: ChartProps["onZoom"];
  /** For a map, in its cells. */
  onArea?: (area?: Rectangle) => void;
}

function Lines({ own, curves, log, onZoom }: Props & { own: Reduced }) {
  const [across, up] = axesIn(own).reverse();
  const traces = useMemo(
    () => {
      const [first = { x: [], y: [], errors: [] }] = linesOf(own);
      const lines = curves.flatMap(({ value, error, label }) => {
        if (!value || !hasBinsOf(own, value)) {
          const cause = error ?? (value ? "It has other bins." : "…");
          return { label: `${label}: ${cause}`, curve: { ...first, y: first.y.map(() => null) } };
        }
        return linesOf(value).map((curve, row) => {
          const slice = up ? `${quantityOf(up).label} ${measured(own.edges[0]?.[row] ?? 0)}` : "";
          return { label: `${curves.length > 1 ? label : ""} ${slice}`.trim(), curve };
        });
      });
      return lines.map((one, at) => ({
        ...one,
        colour: at === 0 ? THEME.accent : seriesColour(at - 1),
      }));
    },
    curves.flatMap(({ value, error, label }) => [value, error, label]),
  );
  if (!across) return null;
  return (
    <>
      <Legend traces={traces} />
      <Chart
        traces={traces}
        style={across.bins > 300 ? "steps" : "points"}
        x={{
          label: titleOf(across),
          range: [across.low, across.high],
          log: across.logarithmic,
        }}
        y={{ label: unitOf(own), log }}
        onZoom={onZoom}
      />
    </>
  );
}

function CurveMap({ own, log, onArea }: Props & { own: Reduced }) {
  const [up, across] = axesIn(own);
  const painter = useMemo(() => new Painter(), []);
  const { values, errors, bins } = useMemo(() => meansOf(own), [own]);
  const painting = useMemo(() => {
    const [columns, rows] = [across?.bins ?? 0, up?.bins ?? 0];
    const cells = { columns, rows, width: columns, height: rows, step_x: 1, step_y: 1 };
    const tiles = [{ ...cells, bank: null, x: 0, y: 0, offset: 0 }];
    const counts = values.map((value) => (log ? Math.max(value, 0) : value));
    return painter.paint({ tiles, counts }, () => 1, { log, trim: true });
  }, [own, log]);
  if (!up || !across) return null;
  const scene = { painting, up, across, edges: own.edges, unit: unitOf(own), seq: own.seq };
  const readOut = ([column, row]: Point) => {
    const [rows = [], columns = []] = own.edges;
    const place = [
      cellName(across, columns[column] ?? 0, columns[column + 1] ?? 0),
      cellName(up, rows[row] ?? 0, rows[row + 1] ?? 0),
    ];
    const cell = row * across.bins + column;
    const value = withError(values[cell] ?? NaN, errors[cell] ?? 0, true);
    return `${place.join(", ")}: ${value}${joining(bins[cell])}`;
  };
  return <MapCanvas {...scene} readOut={readOut} onZoom={(area) => onArea?.(area)} />;
}

/** The published results that its recipe took. */
function versionsIn({ recipe }: Reduced): string {
  return ["factor", "resolution"]
    .filter((key) => key in recipe)
    .map((key) => `${String(recipe[key])} version ${String(recipe[`${key}_version`])}`)
    .join(", ");
}

export function CurvePlot(props: Props) {
  const own = props.curves[0]?.value;
  if (!own) return <Empty>{props.curves[0]?.error}</Empty>;
  const Plot = isMap(own) ? CurveMap : Lines;
  const notes = props.curves.flatMap(({ value }) => value?.notes ?? []);
  return (
    <>
      <Plot {...props} own={own} />
      <footer>
        <output aria-label="Coverage">{describeExtent(own, describeCuts(own.histogram))}</output>
        {versionsIn(own) && <span class="muted">{versionsIn(own)}</span>}
        <span class="warn">{[...new Set(notes)].join(" ")}</span>
      </footer>
    </>
  );
}

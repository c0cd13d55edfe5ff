// Draws the curves that a gateway has reduced.

import { useMemo } from "preact/hooks";
import type { Reduced } from "../api/decode";
import type { Point, Rectangle, View } from "../api/types";
import { ofRun, saveCurve } from "../model/downloads";
import { describeExtent } from "../model/extent";
import { measured, withError, withUnit } from "../model/format";
import { useCurves, type Loading } from "../model/hooks";
import {
  axesIn,
  binsBelow,
  cellName,
  centreOf,
  isOfPulse,
  quantityOf,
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
  /** The most that are shown. */
  cells?: Partial<View>;
  /** Their curves are laid over it. */
  runs?: number[];
  /** What its files' names call it. */
  word?: string;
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
  const labels = ["Shown", ...runs.map((run) => `Run ${run}`)];
  const curves = useCurves(
    session,
    views.map((one) => ({ ...one, ...cells })),
  ).map((one, at) => ({ ...one, label: labels[at] ?? "" }));
  const own = curves[0]?.value;
  if (!view || !own) return { curves };
  const { name } = session.description;
  const shown = runs.filter((_, at) => hasBinsOf(own, curves[at + 1]?.value ?? null));
  const saveCsv = () => saveCurve(name, view, { format: "csv" }, { word, runs: shown });
  return { curves, downloads: { name: [name, view.histogram, word], extent: () => own, saveCsv } };
}

const unitOf = ({ unit }: Reduced) =>
  unit.replace("uAh", "µAh").replaceAll("angstrom", "Å") || "ratio";

/** With `perBin`, a cell that joins bins gives their mean. */
function linesOf(curve: Reduced, perBin = false): Curve[] {
  const { values, errors, edges, histogram } = curve;
  const [axis, binned] = [axesIn(curve).at(-1), histogram.axis];
  if (!axis || !binned) return [];
  const along = [...(edges.at(-1) ?? [])];
  const cells = along.slice(1).map((to, cell): [number, number] => [along[cell] ?? 0, to]);
  const x = cells.map(([from, to]) => (from + to) / 2);
  const centres = cells.map((cell) => centreOf(axis, ...cell));
  const bins = cells.map(([from, to]) =>
    perBin && !isOfPulse(axis) ? Math.round(binsBelow(binned, to) - binsBelow(binned, from)) : 1,
  );
  return Array.from({ length: values.length / x.length }, (_, row) => {
    const own = (all: Float32Array) =>
      bins.map((joined, cell) => (all[row * x.length + cell] ?? NaN) / joined);
    const y = own(values).map((value) => (Number.isNaN(value) ? null : value));
    return { x, centres, y, errors: own(errors).map((error) => error || 0) };
  });
}

interface Props {
  curves: Curves;
  log: boolean;
  /** The unit of its values, if they are to be shown for each bin, as a spectrum's are. */
  perBin?: string;
  onZoom?: ChartProps["onZoom"];
  /** For a map, in its cells. */
  onArea?: (area?: Rectangle) => void;
}

function Lines({ own, curves, log, perBin, onZoom }: Props & { own: Reduced }) {
  const [across, up] = axesIn(own).reverse();
  const traces = useMemo(
    () => {
      const [first = { x: [], y: [], errors: [] }] = linesOf(own);
      const lines = curves.flatMap(({ value, error, label }) => {
        if (!value || !hasBinsOf(own, value)) {
          const cause = error ?? (value ? "It has other bins." : "…");
          return { label: `${label}: ${cause}`, curve: { ...first, y: first.y.map(() => null) } };
        }
        return linesOf(value, perBin !== undefined).map((curve, row) => {
          const slice = up ? `${quantityOf(up).label} ${measured(own.edges[0]?.[row] ?? 0)}` : "";
          return { label: `${curves.length > 1 ? label : ""} ${slice}`.trim(), curve };
        });
      });
      return lines.map((one, at) => ({
        ...one,
        colour: at === 0 ? THEME.accent : seriesColour(at - 1),
      }));
    },
    curves.flatMap(({ value, error }) => [value, error]),
  );
  if (!across) return null;
  const { label, unit } = quantityOf(across);
  return (
    <>
      <Legend traces={traces} />
      <Chart
        traces={traces}
        style={across.bins > 300 ? "steps" : "points"}
        x={{
          label: withUnit(label, unit),
          range: [across.low, across.high],
          log: across.logarithmic,
        }}
        y={{ label: perBin === undefined ? unitOf(own) : `${perBin} per bin`, log }}
        onZoom={onZoom}
      />
    </>
  );
}

function CurveMap({ own, log, onArea }: Props & { own: Reduced }) {
  const [up, across] = axesIn(own);
  const painter = useMemo(() => new Painter(), []);
  const painting = useMemo(() => {
    const [columns, rows] = [across?.bins ?? 0, up?.bins ?? 0];
    const cells = { columns, rows, width: columns, height: rows, step_x: 1, step_y: 1 };
    const tiles = [{ ...cells, bank: null, x: 0, y: 0, offset: 0 }];
    const counts = own.values.map((value) => (log ? Math.max(value, 0) : value));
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
    return `${place.join(", ")}: ${withError(own.values[cell] ?? NaN, own.errors[cell] ?? 0)}`;
  };
  return <MapCanvas {...scene} readOut={readOut} onZoom={(area) => onArea?.(area)} />;
}

export function CurvePlot(props: Props) {
  const own = props.curves[0]?.value;
  if (!own) return <Empty>{props.curves[0]?.error}</Empty>;
  const Plot = own.axes.length > 1 && (own.axes[0]?.cells ?? 0) > MAX_LINES ? CurveMap : Lines;
  const notes = props.curves.flatMap(({ value }) => value?.notes ?? []);
  return (
    <>
      <Plot {...props} own={own} />
      <footer>
        <output aria-label="Coverage">{describeExtent(own)}</output>
        <span class="warn">{[...new Set(notes)].join(" ")}</span>
      </footer>
    </>
  );
}

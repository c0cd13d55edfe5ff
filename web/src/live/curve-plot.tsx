// Draws the curves that a gateway has reduced.

import { useMemo } from "preact/hooks";
import type { Reduced } from "../api/decode";
import type { Axis, Quantity, Rectangle, View } from "../api/types";
import { saveCurve } from "../model/downloads";
import { describeExtent } from "../model/extent";
import { measured, withUnit } from "../model/format";
import { useCurves, type Loading } from "../model/hooks";
import { QUANTITIES, quantityOf, type Curve } from "../model/physics";
import type { Session } from "../model/session";
import { Empty, type Downloads } from "../parts/panel";
import { Chart, Legend, type ChartProps } from "../plot/chart";
import { Painter } from "../plot/colours";
import { MapCanvas } from "../plot/map-canvas";
import { seriesColour, THEME } from "../plot/theme";

/** With more rows, it is drawn as a map. */
const MAX_LINES = 6;

type Curves = (Loading<Reduced> & { label: string })[];

/** Watches a view's curve, in at most `cells`, and the same of some other runs. */
export function useCurve(
  session: Session,
  view: View | null,
  cells: Partial<View> = { columns: 4096 },
  runs: number[] = [],
): { curves: Curves; downloads?: Downloads } {
  const others = runs.map((run) => ({ sum: `run:${run}`, binning: undefined }));
  const views = view ? [{}, ...others].map((sum) => ({ ...view, ...cells, ...sum })) : [];
  const labels = ["Shown", ...runs.map((run) => `Run ${run}`)];
  const curves = useCurves(session, views).map((one, at) => ({ ...one, label: labels[at] ?? "" }));
  const own = curves[0]?.value;
  if (!view || !own) return { curves };
  const { name } = session.description;
  const saveCsv = () => saveCurve(name, view, "csv");
  return {
    curves,
    downloads: { name: [name, view.histogram, "curve"], extent: () => own, saveCsv },
  };
}

function axesIn({ axes, edges }: Reduced): Axis[] {
  return axes.map(({ name, unit, logarithmic, cells }, index) => ({
    ...(name in QUANTITIES
      ? { quantity: name as Quantity }
      : { quantity: "sensor", sensor: name, unit }),
    low: edges[index]?.[0] ?? 0,
    high: edges[index]?.at(-1) ?? 1,
    bins: cells,
    logarithmic,
  }));
}

const unitOf = ({ unit }: Reduced) =>
  unit.replace("uAh", "µAh").replaceAll("angstrom", "Å") || "ratio";

function linesOf({ values, errors, edges }: Reduced): Curve[] {
  const along = [...(edges.at(-1) ?? [])];
  const x = along.slice(1).map((high, cell) => (high + (along[cell] ?? 0)) / 2);
  return Array.from({ length: values.length / x.length }, (_, row) => {
    const own = (all: Float32Array) => [...all.subarray(row * x.length, (row + 1) * x.length)];
    const y = own(values).map((value) => (Number.isNaN(value) ? null : value));
    return { x, y, errors: own(errors).map((error) => error || 0) };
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
        if (!value || String(value.edges) !== String(own.edges)) {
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
        y={{ label: unitOf(own), log }}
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
    const counts = own.values.map((value) => (log ? Math.max(value, 0) : value) || 0);
    return painter.paint({ tiles, counts }, () => 1, { log, trim: true });
  }, [own, log]);
  if (!up || !across) return null;
  const scene = { painting, up, across, unit: unitOf(own), seq: own.seq };
  return <MapCanvas {...scene} onZoom={(area) => onArea?.(area)} />;
}

export function CurvePlot(props: Props) {
  const own = props.curves[0]?.value;
  if (!own) return <Empty>{props.curves[0]?.error}</Empty>;
  const Plot = own.axes.length > 1 && (own.axes[0]?.cells ?? 0) > MAX_LINES ? CurveMap : Lines;
  return (
    <>
      <Plot {...props} own={own} />
      <footer>
        <output aria-label="Coverage">{describeExtent(own)}</output>
        <span class="warn">{own.notes.join(" ")}</span>
      </footer>
    </>
  );
}

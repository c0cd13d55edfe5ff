import { useMemo } from "preact/hooks";
import type { ResultAxis, ResultCells, ResultHead, WholeResult } from "../api/run-types";
import type { Axis, Point } from "../api/types";
import { clock, measured, withUnit } from "../model/format";
import { describeResult, useResults, useWholeResult, withItsError } from "../model/results";
import { adjust, route } from "../model/route";
import type { Session } from "../model/session";
import { Empty, Panel } from "../parts/panel";
import { Chart } from "../plot/chart";
import { Painter } from "../plot/colours";
import { MapCanvas } from "../plot/map-canvas";
import { THEME } from "../plot/theme";

const MAX_ROWS = 1000;

type ArrayResult = Extract<WholeResult, { kind: "array" }>;

/** An array without axes has its indices. */
function centresOf(cells: number, axis?: ResultAxis): number[] {
  const centre = (at: number) =>
    axis?.edges ? ((axis.edges[at] ?? 0) + (axis.edges[at + 1] ?? 0)) / 2 : axis?.points?.[at];
  return Array.from({ length: cells }, (_, at) => centre(at) ?? at);
}

function edgesOf(cells: number, axis?: ResultAxis): number[] {
  if (axis?.edges) return axis.edges;
  const centres = centresOf(cells, axis);
  const [first = 0, last = 0] = [centres[0], centres.at(-1)];
  const inner = centres.slice(1).map((centre, at) => (centre + (centres[at] ?? 0)) / 2);
  return [2 * first - (inner[0] ?? first + 0.5), ...inner, 2 * last - (inner.at(-1) ?? last - 0.5)];
}

const cellText = ({ value, error }: ResultCells, at: number) => {
  const cell = value[at] ?? null;
  return typeof cell === "string" ? cell : withItsError(cell, error?.[at]);
};

function Line({ name, array }: { name: string; array: ArrayResult }) {
  const [axis] = array.axes;
  const cells = array.value.length;
  const traces = useMemo(() => {
    const y = array.value.map((value) => (typeof value === "number" ? value : null));
    const errors = y.map((_, at) => array.error?.[at] ?? 0);
    return [{ label: name, colour: THEME.accent, curve: { x: centresOf(cells, axis), y, errors } }];
  }, [array]);
  const edges = edgesOf(cells, axis);
  return (
    <Chart
      traces={traces}
      style={cells > 300 ? "line" : "points"}
      x={{
        label: axis ? withUnit(axis.name, axis.unit) : "index",
        range: [edges[0] ?? 0, edges.at(-1) ?? 1],
      }}
      y={{ label: withUnit(name, array.unit), log: route.value.counts === "log" }}
    />
  );
}

function ResultMap({ array }: { array: ArrayResult }) {
  const [rows = 0, columns = 0] = array.shape;
  const painter = useMemo(() => new Painter(), []);
  const painting = useMemo(() => {
    const cells = { columns, rows, width: columns, height: rows, step_x: 1, step_y: 1 };
    const tiles = [{ ...cells, bank: null, x: 0, y: 0, offset: 0 }];
    const counts = array.value.map((value) => (typeof value === "number" ? value : NaN));
    return painter.paint({ tiles, counts }, () => 1, { log: false, trim: false });
  }, [array]);
  const edges = [edgesOf(rows, array.axes[0]), edgesOf(columns, array.axes[1])];
  const axisOf = (at: number, otherwise: string): Axis => ({
    quantity: "sensor",
    sensor: array.axes[at]?.name ?? otherwise,
    unit: array.axes[at]?.unit ?? "",
    low: edges[at]?.[0] ?? 0,
    high: edges[at]?.at(-1) ?? 1,
    bins: array.shape[at] ?? 1,
    logarithmic: false,
  });
  const [up, across] = [axisOf(0, "row"), axisOf(1, "column")];
  const readOut = ([column, row]: Point) => {
    const x = centresOf(columns, array.axes[1])[column] ?? 0;
    const y = centresOf(rows, array.axes[0])[row] ?? 0;
    return `${measured(x)}, ${measured(y)}: ${cellText(array, row * columns + column)}`;
  };
  const scene = { painting, up, across, edges, unit: array.unit, seq: array.version };
  return <MapCanvas {...scene} readOut={readOut} onZoom={() => undefined} />;
}

function Table({ table }: { table: Extract<WholeResult, { kind: "table" }> }) {
  const rows = table.shape[0] ?? 0;
  return (
    <div class="scrolling">
      <table>
        <tr>
          {table.columns.map(({ name, unit }) => (
            <th>{withUnit(name, unit)}</th>
          ))}
        </tr>
        {Array.from({ length: Math.min(rows, MAX_ROWS) }, (_, row) => (
          <tr>
            {table.columns.map((column) => (
              <td>
                <bdi>{cellText(column, row)}</bdi>
              </td>
            ))}
          </tr>
        ))}
      </table>
      {rows > MAX_ROWS && <p class="muted">These are its first {MAX_ROWS} rows.</p>}
    </div>
  );
}

function Values(props: { instrument: string; run: number; name: string; version: number }) {
  const { value, error } = useWholeResult(props.instrument, props.run, props.name, props.version);
  if (error !== null || !value) return <Empty>{error}</Empty>;
  if (value.kind === "table") return <Table table={value} />;
  if (value.kind !== "array" || value.shape.length > 2 || value.value.length === 0)
    return <Empty>Only arrays with cells along one or two axes are drawn.</Empty>;
  return (
    <div class="drawn">
      {value.shape.length === 1 ? (
        <Line name={props.name} array={value} />
      ) : (
        <ResultMap array={value} />
      )}
    </div>
  );
}

function Row({ name, result, isShown }: { name: string; result: ResultHead; isShown: boolean }) {
  const { kind, by, published_ns, version, out_of_date } = result;
  return (
    <tr>
      <th>
        {kind === "number" ? (
          name
        ) : (
          <button aria-pressed={isShown} onClick={() => adjust({ result: name })}>
            {name}
          </button>
        )}
      </th>
      <td class={out_of_date ? "warn" : ""}>
        <bdi>{describeResult(result)}</bdi>
        {out_of_date && ` · out of date: ${out_of_date}`}
      </td>
      <td class="muted">
        version {version} by <bdi>{by}</bdi> at {clock(published_ns / 1e9)}
      </td>
    </tr>
  );
}

/** Those of the run whose totals are shown, or else of the newest. */
export function Results({ session }: { session: Session }) {
  const instrument = session.description.name;
  const chosenRun = /^run:(\d+)$/.exec(session.sum.value)?.[1];
  const newest = session.state.value?.last_run ?? null;
  const { value, error } = useResults(instrument, chosenRun ? Number(chosenRun) : newest);
  const all = Object.entries(value?.results ?? {});
  if (!value || all.length === 0) return null;
  const drawable = all.filter(([, { kind }]) => kind !== "number");
  const [name, head] = drawable.find(([one]) => one === route.value.result) ?? drawable[0] ?? [];
  const controls = (
    <>
      <span class="muted">Run {value.run}</span>
      {error && <span class="bad">They may have changed. {error}</span>}
    </>
  );
  return (
    <Panel title="Results" shown={name} class="results" controls={controls}>
      <div class="scrolling">
        <table>
          {all.map(([one, result]) => (
            <Row name={one} result={result} isShown={one === name} />
          ))}
        </table>
      </div>
      {name && head && (
        <Values
          key={`${value.run}/${name}`}
          {...{ instrument, name }}
          run={value.run}
          version={head.version}
        />
      )}
    </Panel>
  );
}

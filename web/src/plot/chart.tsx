import { useLayoutEffect, useRef, useState } from "preact/hooks";
import uPlot from "uplot";
import "uplot/dist/uPlot.min.css";
import { clock, joining, measured, reading, short } from "../model/format";
import { useSize } from "../model/hooks";
import type { Curve } from "../model/physics";
import { useRange } from "../model/zoom";
import { FONT, THEME } from "./theme";
import { logTicks } from "./ticks";

export interface Trace {
  label: string;
  colour: string;
  /** All traces of a chart share their `x`. */
  curve: Curve;
}

export interface ChartProps {
  traces: Trace[];
  /** Steps and points have error bars. */
  style: "steps" | "line" | "points";
  x: { label?: string; range: [number, number]; log?: boolean; time?: boolean; hidden?: boolean };
  y: { label?: string; log?: boolean; fromZero?: boolean };
  /** Called with the range that was dragged over, or with nothing after a double click.
   * Without it, the chart zooms by itself. */
  onZoom?: (range?: [number, number]) => void;
}

type Latest = { readonly current: ChartProps };

/** Error bars get caps once points are this far apart. */
const CAPPED_SPACING = 8;

function drawErrorBars(plot: uPlot, { traces }: ChartProps): void {
  const { ctx, bbox } = plot;
  const floor = plot.scales.y?.min ?? 0;
  const line = Math.max(Math.round(devicePixelRatio), 1);
  ctx.save();
  ctx.beginPath();
  ctx.rect(bbox.left, bbox.top, bbox.width, bbox.height);
  ctx.clip();
  for (const { curve, colour } of traces) {
    const capped = bbox.width / curve.x.length > CAPPED_SPACING * line;
    ctx.fillStyle = colour;
    ctx.globalAlpha = capped ? 0.8 : 0.25;
    curve.y.forEach((value, index) => {
      const error = curve.errors[index] ?? 0;
      if (value === null || error === 0) return;
      const x = Math.round(plot.valToPos(curve.x[index] ?? 0, "x", true));
      const top = plot.valToPos(value + error, "y", true);
      const bottom = plot.valToPos(Math.max(value - error, floor), "y", true);
      ctx.fillRect(x, top, line, bottom - top);
      if (!capped) return;
      for (const y of [top, bottom]) ctx.fillRect(x - 2 * line, Math.round(y), 5 * line, line);
    });
  }
  ctx.restore();
}

function verticalRange({ traces, x, y, style }: ChartProps): [number, number] {
  let low = Infinity;
  let high = -Infinity;
  for (const { curve } of traces) {
    curve.y.forEach((value, index) => {
      const place = curve.x[index] ?? 0;
      if (value === null || (y.log && value <= 0) || place < x.range[0] || place > x.range[1])
        return;
      const error = style === "line" ? 0 : (curve.errors[index] ?? 0);
      low = Math.min(low, y.log ? value : value - error);
      high = Math.max(high, value + error);
    });
  }
  if (low > high) return y.log ? [1, 10] : [0, 1];
  if (y.log) return [low / 2, high * 2];
  if (y.fromZero) return [0, uPlot.rangeNum(0, high || 1, 0.1, true)[1] ?? 1];
  const margin = (high - low) * 0.15 || Math.abs(high) * 0.01 || 1;
  return [low - margin, high + margin];
}

function axis(label: string | undefined, log: boolean | undefined, most: number): uPlot.Axis {
  const logarithmic: uPlot.Axis = {
    splits: (_plot, _axis, low, high) => logTicks(low, high, most),
    filter: (_plot, splits) => splits,
  };
  return {
    label,
    labelFont: FONT,
    labelSize: 20,
    font: FONT,
    stroke: THEME.muted,
    grid: { stroke: THEME.grid, width: 1 },
    ticks: { show: false },
    ...(log ? logarithmic : {}),
  };
}

function scale(log: boolean | undefined): uPlot.Scale {
  // eslint-disable-next-line @typescript-eslint/no-unsafe-enum-assignment -- uPlot's enum exists only as a type
  return { distr: log ? 3 : 1 };
}

function series({ style }: ChartProps, colour: string): uPlot.Series {
  const steps = uPlot.paths.stepped?.({ align: 1 });
  if (style === "points") {
    return { stroke: colour, paths: () => null, points: { show: true, size: 5, fill: colour } };
  }
  const line = { stroke: colour, width: style === "line" ? 1.5 : 1, points: { show: false } };
  if (style === "line" || !steps) return line;
  // A step is centred on its point, so it is drawn half a cell to the left.
  const centred: uPlot.Series.PathBuilder = (plot, ...rest) => {
    const paths = steps(plot, ...rest);
    if (!(paths?.stroke instanceof Path2D)) return paths;
    const stroke = new Path2D();
    const places = plot.data[0];
    const [left = 0, right = 0] = [places[0], places.at(-1)].map((x) =>
      plot.valToPos(x ?? 0, "x", true),
    );
    const shift = ((right - left) / (places.length - 1) || plot.bbox.width) / 2;
    const last = plot.data[rest[0]]?.at(-1);
    stroke.addPath(paths.stroke, { e: -shift });
    if (typeof last === "number") {
      stroke.lineTo(right + shift, plot.valToPos(last, "y", true));
    }
    return { ...paths, stroke };
  };
  return { ...line, paths: centred };
}

function options(latest: Latest, onCursor: (index: number | null) => void): uPlot.Options {
  const { x, y, style, traces } = latest.current;
  const zoom = (plot: uPlot) => {
    const { left, width } = plot.select;
    if (width < 4) return;
    latest.current.onZoom?.([plot.posToVal(left, "x"), plot.posToVal(left + width, "x")]);
    plot.setSelect({ left: 0, top: 0, width: 0, height: 0 }, false);
  };
  return {
    width: 0,
    height: 0,
    padding: [8, 26, x.hidden ? 6 : 0, 0],
    legend: { show: false },
    cursor: { y: false, drag: { x: true, setScale: false } },
    scales: {
      x: { time: false, ...scale(x.log), range: () => latest.current.x.range },
      y: { ...scale(y.log), range: () => verticalRange(latest.current) },
    },
    axes: [
      {
        ...axis(x.label, x.log, 8),
        size: x.hidden ? 0 : 24,
        space: 80,
        ...(x.time ? { incrs: [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900] } : {}),
        values: (_, ticks) =>
          ticks.map((v) => (x.hidden ? "" : x.time ? clock(v) : measured(v, 7))),
      },
      {
        ...axis(y.label, y.log, 7),
        size: 56,
        space: 24,
        values: (_, ticks) => ticks.map((tick) => short(tick, 6)),
      },
    ],
    series: [{}, ...traces.map((trace) => series(latest.current, trace.colour))],
    hooks: {
      drawAxes: style === "line" ? [] : [(plot) => drawErrorBars(plot, latest.current)],
      setCursor: [(plot) => onCursor(plot.cursor.idx ?? null)],
      setSelect: [zoom],
    },
  };
}

function readOut({ traces, x, style }: ChartProps, index: number): string {
  const curve = traces[0]?.curve;
  const position = (curve?.centres ?? curve?.x)?.[index];
  if (position === undefined) return "";
  const values = traces.map(({ curve, label }) => {
    const value = curve.y[index];
    const error = style === "line" ? "" : ` ± ${measured(curve.errors[index] ?? 0, 3)}`;
    const text = typeof value === "number" ? reading(value, curve.inSingle) + error : "no data";
    return traces.length > 1 ? `${label} ${text}` : text;
  });
  return `${x.time ? clock(position) : measured(position, 6)}: ${values.join(" · ")}${joining(curve?.bins?.[index])}`;
}

/** uPlot itself knows only mice. */
function selectByTouch(plot: uPlot): void {
  let start: number | null = null;
  const follow = ({ pointerType, type, offsetX }: PointerEvent) => {
    if (pointerType !== "touch") return;
    if (type === "pointerdown") start = offsetX;
    if (start === null) return;
    const width = type === "pointercancel" ? 0 : Math.abs(offsetX - start);
    const chosen = {
      left: Math.min(start, offsetX),
      width,
      top: 0,
      height: plot.over.clientHeight,
    };
    plot.setSelect(chosen, type === "pointerup");
  };
  for (const type of ["pointerdown", "pointermove", "pointerup", "pointercancel"] as const)
    plot.over.addEventListener(type, follow);
}

/** The part of `whole` that has been zoomed into, for as long as it is a part. */
export function useZoom(whole: [number, number], subject = "time") {
  const [chosen, onZoom] = useRange(subject);
  const [low, high] = chosen ?? [0, 0];
  const part: [number, number] = [Math.max(low, whole[0]), Math.min(high, whole[1])];
  const zoomed = part[0] < part[1];
  const button = zoomed && <button onClick={() => onZoom()}>Zoom out</button>;
  return { range: zoomed ? part : whole, onZoom, button };
}

/** A plot that fills its parent. */
export function Chart(given: ChartProps) {
  const own = useZoom(given.x.range, given.x.label);
  const props = {
    ...given,
    x: { ...given.x, range: own.range },
    onZoom: given.onZoom ?? own.onZoom,
  };
  const box = useRef<HTMLDivElement>(null);
  const plot = useRef<uPlot | null>(null);
  const latest = useRef(props);
  latest.current = props;
  const size = useSize(box);
  const [cursor, setCursor] = useState<number | null>(null);
  const { traces, style, x, y, onZoom } = props;
  const look = JSON.stringify([traces.map((t) => t.colour), style, { ...x, range: null }, y]);

  useLayoutEffect(() => {
    if (!box.current || size.width === 0) return undefined;
    const made = new uPlot({ ...options(latest, setCursor), ...size }, [[]], box.current);
    selectByTouch(made);
    plot.current = made;
    return () => {
      made.destroy();
      setCursor(null);
    };
  }, [look, size.width, size.height]);

  useLayoutEffect(() => {
    // Zero has no place on a logarithmic scale, so it is drawn below the plot.
    const floor = y.log ? verticalRange(props)[0] / 2 : -Infinity;
    const values = traces.map(({ curve }) =>
      curve.y.map((v) => (v === null ? v : Math.max(v, floor))),
    );
    plot.current?.setData([traces[0]?.curve.x ?? [], ...values]);
  }, [traces, String(x.range), look, size.width, size.height]);

  return (
    <div class="chart" onDblClick={() => onZoom()}>
      <div class="fill" ref={box} />
      {own.button}
      {cursor !== null && <output class="read-out">{readOut(props, cursor)}</output>}
    </div>
  );
}

export function Legend({ traces }: { traces: Pick<Trace, "label" | "colour">[] }) {
  if (traces.length < 2) return null;
  return (
    <div class="legend">
      {traces.map(({ label, colour }) => (
        <span style={{ color: colour }}>{label}</span>
      ))}
    </div>
  );
}

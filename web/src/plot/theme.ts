/** The colours of what is drawn on canvases. style.css has the same ones for the rest. */
export const THEME = {
  panel: "#141a23",
  well: "#090c11",
  grid: "#222b38",
  text: "#e6ebf2",
  muted: "#94a1b3",
  accent: "#5cc8ff",
  good: "#3fb68b",
  warn: "#ffb224",
  corrected: "#9d8cff",
  masked: "#59626f",
  partlyMasked: "#59626f90",
};

export const FONT = '12px "Inter", system-ui, sans-serif';

const SERIES = ["#ff8a65", "#f48fdd", "#b4e061", "#5ce1d0", "#ffd666", "#b9a8ff"];

export function seriesColour(index: number): string {
  return SERIES[index % SERIES.length] ?? THEME.accent;
}

export function regionName(index: number): string {
  return String.fromCharCode("A".charCodeAt(0) + index);
}

/** Sizes a canvas for the screen's density, and returns it cleared, in CSS pixels. */
export function prepare(
  canvas: HTMLCanvasElement | null,
  { width, height }: { width: number; height: number },
): CanvasRenderingContext2D | null {
  const context = canvas?.getContext("2d");
  if (!canvas || !context || width === 0 || height === 0) return null;
  const columns = Math.round(width * devicePixelRatio);
  const rows = Math.round(height * devicePixelRatio);
  if (canvas.width !== columns || canvas.height !== rows) {
    canvas.width = columns;
    canvas.height = rows;
  }
  context.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
  context.clearRect(0, 0, width, height);
  context.font = FONT;
  return context;
}

import { describeError, instrumentPath, request, PATIENCE_MS } from "../api/http";
import type { View } from "../api/types";
import { FONT, THEME } from "../plot/theme";
import { dismissErrors, notify } from "./notices";

const CAPTION_HEIGHT = 34;

function save(content: Blob, name: string): void {
  const link = document.createElement("a");
  link.href = URL.createObjectURL(content);
  link.download = name;
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), PATIENCE_MS);
  dismissErrors();
}

function fileName(words: string[], extension: string): string {
  return `${words.join("-").replace(/[^\p{L}\p{N}_-]+/gu, "-")}.${extension}`;
}

interface Saving {
  /** It follows the histogram's name, to tell the file from the others of those pulses. */
  word?: string;
  /** The runs that are laid over the view. They go into the same CSV file. */
  runs?: number[];
  /** The views that are shown in its place, with their labels. They too make one CSV file. */
  slices?: [label: string, view: View][];
}

/** The keys of a recipe that name runs of the shown sample. */
const SAMPLE_RUNS = ["also", "transmission_run"];

/** The same view of another run by itself, in the binning that that run has. */
export function ofRun(view: View, run: number): View {
  const shared = Object.entries(view.curve ?? {}).filter(([key]) => !SAMPLE_RUNS.includes(key));
  const curve = view.curve && Object.fromEntries(shared);
  return { ...view, curve, sum: `run:${run}`, era: undefined, binning: undefined };
}

/** Saves a view at full resolution, as the gateway writes it and names it by its pulses. */
export function saveHistogram(instrument: string, view: View, per?: string, how?: Saving): void {
  saveViews(instrument, view, how ?? {}, ({ histogram, ...options }) =>
    pathOf(instrument, "histograms", histogram, { ...options, format: "csv", normalise: per }),
  );
}

export function saveCurve(
  instrument: string,
  view: View,
  file: { format: string; difc?: string },
  how: Saving = { word: "curve" },
): void {
  saveViews(instrument, view, how, ({ histogram, curve, ...options }) =>
    pathOf(instrument, "curves", histogram, { ...options, ...curve, ...file }),
  );
}

function pathOf(instrument: string, kind: string, histogram: string, options: object): string {
  const query = new URLSearchParams();
  for (const [key, value] of Object.entries(options)) {
    if (typeof value === "string" || typeof value === "number" || value === true)
      query.set(key, String(value));
  }
  const path = `${instrumentPath(instrument)}/${kind}/${encodeURIComponent(histogram)}`;
  // The gateway takes a plus sign for itself, and not for a space.
  return `${path}?${query.toString().replaceAll("+", "%20")}`;
}

function saveViews(instrument: string, view: View, how: Saving, path: (view: View) => string) {
  const { word, runs = [], slices = [] } = how;
  const others = runs.map((run): [string, View] => [`Run ${run}`, ofRun(view, run)]);
  const views: [string, View][] = slices.length > 0 ? slices : [["Shown", view], ...others];
  const start = `${instrument}-${view.histogram}`;
  const fetchAll = async () => {
    const files = [];
    for (const [label, one] of views) files.push({ label, ...(await fetchFile(path(one))) });
    const { content = new Blob(), name = "" } = files[0] ?? {};
    const words = [start, word ?? [], runs.length > 0 ? ["with-runs", ...runs] : []].flat();
    const named = words.join("-") + name.slice(start.length);
    if (runs.length + slices.length === 0) return { content, name: named };
    const tables: [string, string][] = [];
    for (const file of files) {
      // The whole file is named for its first table, so another must say what that does not.
      const differs = file.name !== name && (slices.length > 0 || /-partial\b/.test(file.name));
      const own = file.name.slice(start.length + 1).replace(/\.csv$/, "");
      tables.push([differs ? `${file.label} (${own})` : file.label, await file.content.text()]);
    }
    return { content: joinTables(tables), name: named };
  };
  saveFile(fetchAll());
}

/** One CSV file of several that have the same columns, with their labels in a last one. */
function joinTables(tables: [label: string, text: string][]): Blob {
  const lines = tables.flatMap(([label, text], index) => {
    const [heading, ...rows] = text.trimEnd().split("\r\n");
    const labelled = rows.map((row) => `${row},${csvField(label)}\r\n`);
    return index === 0 ? [`${heading},plot\r\n`, ...labelled] : labelled;
  });
  return new Blob(lines, { type: "text/csv" });
}

/** Saves the file that was written at a run's end, or from 1 on one of its supplements. */
export function saveRunFile(instrument: string, run: number, supplement: number): void {
  saveFile(fetchFile(`${instrumentPath(instrument)}/files/${run}?supplement=${supplement}`));
}

async function fetchFile(path: string) {
  const { content, headers } = await request(path, PATIENCE_MS);
  const name = /filename="(.*)"/.exec(headers.get("Content-Disposition") ?? "")?.[1] ?? "";
  return { content, name };
}

function saveFile(file: ReturnType<typeof fetchFile>): void {
  file.then(
    ({ content, name }) => save(content, name),
    (error: unknown) => notify("bad", describeError(error)),
  );
}

export type Cell = string | number | null;

function csvField(cell: Cell): string {
  if (typeof cell !== "string") return cell === null ? "" : String(cell);
  // A spreadsheet would run text that looks like a formula.
  const text = /^[=+\-@\t\r]/.test(cell) ? `'${cell}` : cell;
  return /[",\r\n]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text;
}

export function saveTable(name: string[], rows: Cell[][]): void {
  const lines = rows.map((row) => `${row.map(csvField).join(",")}\n`);
  save(new Blob(lines, { type: "text/csv" }), fileName(name, "csv"));
}

/** Saves the canvases and legends within `area` as one picture, under a caption. */
export function savePicture(area: Element, name: string[], caption: string): void {
  const bounds = area.getBoundingClientRect();
  const sheet = document.createElement("canvas");
  sheet.width = bounds.width * devicePixelRatio;
  sheet.height = (bounds.height + CAPTION_HEIGHT) * devicePixelRatio;
  const context = sheet.getContext("2d");
  if (!context) return;
  context.scale(devicePixelRatio, devicePixelRatio);
  context.fillStyle = THEME.panel;
  context.fillRect(0, 0, sheet.width, sheet.height);
  context.font = FONT;
  context.textBaseline = "middle";
  context.fillStyle = THEME.text;
  context.fillText(caption, 12, CAPTION_HEIGHT / 2, bounds.width - 24);
  context.translate(-bounds.left, CAPTION_HEIGHT - bounds.top);
  for (const part of area.querySelectorAll("canvas, .legend span")) {
    const { left, top, width, height } = part.getBoundingClientRect();
    context.fillStyle = getComputedStyle(part).color;
    if (part instanceof HTMLCanvasElement) context.drawImage(part, left, top, width, height);
    else context.fillText(part.textContent, left, top + height / 2);
  }
  sheet.toBlob((content) => {
    if (content) save(content, fileName(name, "png"));
  });
}

import { signal } from "@preact/signals";
import * as z from "zod/mini";
import { setToken } from "../api/http";

export const MAX_REGIONS = 6;
export const MAX_COMPARED = 5;
export const MAX_CORNERS = 256;

const whole = z.int().check(z.nonnegative());
const rectangle = z.tuple([whole, whole, z.int().check(z.positive()), z.int().check(z.positive())]);
const corners = z.array(z.tuple([z.number(), z.number()]));
const region = z.object({
  /** From 0, below `MAX_REGIONS`. It gives the region its letter and colour. */
  index: whole.check(z.lt(MAX_REGIONS)),
  shape: z.union([
    z.object({ bank: z.string(), rectangle }),
    z.object({ bank: z.string(), polygon: corners.check(z.maxLength(MAX_CORNERS)) }),
  ]),
  /** The histogram that holds its spectrum. */
  histogram: z.optional(z.string()),
});

/** Everything that the address holds. What is left out takes its default. */
const fields = {
  instrument: z.string(),
  tab: z.enum(["overview", "live", "runs", "orders", "setup", "health"]),
  sum: z.string().check(z.regex(/^(window|run|(last|run|since):\d+|pulses:\d+-\d+|scan:.+)$/s)),
  /** That of the pulses in `sum`. */
  era: whole,
  /** Which of a run's events are shown, in place of those that came on time. */
  part: z.enum(["all", "late"]),
  /** The run that "Run totals" showed when the address was made. */
  run: whole,
  /** The earlier binnings that are shown in place of a run's newest. */
  binnings: z.array(whole),
  per: z.string().check(z.regex(/^(charge|monitor:.+)$/s)),
  image: z.string(),
  bank: z.string(),
  zoom: rectangle,
  colours: z.enum(["log", "linear"]),
  /** Whether the colour bar spans every pixel, hot ones included. */
  extremes: z.literal(true),
  spectrum: z.string(),
  range: z.tuple([z.number(), z.number()]),
  counts: z.enum(["log", "linear"]),
  /** The runs that are laid over the spectrum and the curve, or the first taken from the spectrum. */
  compare: z.array(whole).check(z.maxLength(MAX_COMPARED)),
  subtract: z.literal(true),
  /** The histogram of the reduced curve, how that is made, and the part of it that is shown. */
  curve: z.string(),
  recipe: z.record(z.string(), z.union([z.string(), z.number(), z.boolean()])),
  curve_area: rectangle,
  map: z.string(),
  /** Whether the map's layers are side by side, and not summed. */
  apart: z.literal(true),
  /** The part of the map that is shown and cut, and the first and last layer of a third axis, in bins. */
  area: rectangle,
  layers: z.tuple([whole, whole]),
  cut: z.enum(["across", "upright", "apart"]),
  /** What each of the other plots is zoomed to, by its panel and its axis. */
  ranges: z.record(z.string(), z.tuple([z.number(), z.number()])),
  monitor: z.string(),
  /** The published array or table that is shown. */
  result: z.string(),
  minutes: z.literal([1, 5, 30]),
  sensors: z.array(z.string()),
  regions: z.array(region).check(z.maxLength(MAX_REGIONS)),
  /** The index of the one whose spectrum is shown. */
  region: whole,
  against: z.string(),
  /** What the list of runs is searched for, and where each of its pages after the first begins. */
  search: z.record(z.string(), z.string()),
  pages: z.array(whole),
  /** The field `scan` of the runs that are plotted, and what they are plotted against. */
  scan: z.string(),
  motor: z.string(),
  /** The published number that is plotted in place of the counts. */
  signal: z.string(),
  scan_per: z.enum(["run", "charge"]),
  /** The newest run's scan, which is plotted if none is chosen, when the address was made. */
  newest_scan: z.string(),
};

export type Route = { [Key in keyof typeof fields]?: z.infer<(typeof fields)[Key]> };
export type Region = z.infer<typeof region>;

/** The state of each entry of the browser's history that this page has been at. */
const VISITED = "visited";

/** The address as this page last left it. Any other is a link that it has yet to hear of. */
let known = "";

function replaceAddress(target: Route): void {
  history.replaceState(VISITED, "", addressOf(target));
  known = location.hash;
}

function tryJson(text: string): unknown {
  try {
    return JSON.parse(text);
  } catch {
    return undefined;
  }
}

/** Reads the address. A token is taken out of it, and a field that makes no sense is ignored. */
function readAddress(): Route {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const given = parameters.get("token");
  if (given !== null) setToken(given);
  const found: Record<string, unknown> = {};
  for (const [key, schema] of Object.entries(fields)) {
    const text = parameters.get(key);
    if (text !== null) {
      found[key] = schema.safeParse(text).data ?? schema.safeParse(tryJson(text)).data;
    }
  }
  replaceAddress(found);
  return found;
}

export function addressOf(target: Route): string {
  const parameters = new URLSearchParams();
  for (const [key, value] of Object.entries(target) as [string, unknown][]) {
    if (value === undefined) continue;
    parameters.set(key, typeof value === "string" ? value : JSON.stringify(value));
  }
  return `#${parameters.toString().replaceAll("%3A", ":").replaceAll("%2C", ",")}`;
}

export const route = signal(readAddress());
addEventListener("hashchange", () => {
  // Going back is not following a link, so "Run totals" still means the newest run.
  const returned = history.state === VISITED;
  route.value = { ...readAddress(), ...(returned && { run: undefined, newest_scan: undefined }) };
});

/** Browsers ignore changes of the address beyond about ten a second, and a drag makes more. */
const ADDRESS_PAUSE_MS = 125;
let pausing = false;

function writeAddress(): void {
  if (pausing || location.hash !== known) return;
  const written = route.peek();
  replaceAddress(written);
  pausing = true;
  setTimeout(() => {
    pausing = false;
    if (route.peek() !== written) writeAddress();
  }, ADDRESS_PAUSE_MS);
}

/** Changes the view in place. Links, which the back button undoes, use `addressOf`. */
export function adjust(change: Route): void {
  route.value = { ...route.value, ...change };
  writeAddress();
}

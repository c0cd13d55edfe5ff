// The runs that share the field `scan`, as points.

import { useLayoutEffect, useState } from "preact/hooks";
import { PATIENCE_MS, describeError, instrumentPath, request } from "../api/http";
import type { ResultHead } from "../api/run-types";
import type { Rates, Run } from "../api/types";
import { withUnit } from "./format";
import { pagesOfRuns } from "./run-search";

const POLL_MS = 1000;
/** A finished run can still gain late events, so all are listed again after so many polls. */
const POLLS_A_LISTING = 60;

/** A finished run. */
export interface ScanPoint extends Run {
  rates: Rates;
}

async function ratesOf(instrument: string, { id }: Run): Promise<Rates> {
  const path = `${instrumentPath(instrument)}/runs/${id}?rates=true`;
  const { content } = await request(path, PATIENCE_MS);
  return (JSON.parse(await content.text()) as ScanPoint).rates;
}

export interface Scan {
  /** Its finished runs, oldest first. */
  runs: ScanPoint[];
  /** Whether those are all that the gateway has listed. */
  whole: boolean;
  /** Those that have ended, and are not finished yet. */
  stopping: number[];
  /** Any of these may be a point of it, but no archive has their records. */
  lost: number[];
  error?: string;
}

const NOT_READ: Scan = { runs: [], whole: false, stopping: [], lost: [] };

export function useScan(instrument: string, scan: string): Scan {
  const [found, setFound] = useState(NOT_READ);
  useLayoutEffect(() => {
    const points = new Map<number, ScanPoint>();
    const lost = new Set<number>();
    const stop = new AbortController();
    let timer: number | undefined;
    // No run up to this one can still be added. The newest may yet get its results.
    let settled = 0;
    let polls = 0;
    const show = (news: Partial<Scan>) => {
      const runs = [...points.values()].sort((a, b) => a.id - b.id);
      if (!stop.signal.aborted) setFound((last) => ({ ...last, runs, lost: [...lost], ...news }));
    };
    const read = async () => {
      if (++polls % POLLS_A_LISTING === 0) settled = 0;
      const runs: Run[] = [];
      const known = points.size;
      for await (const page of pagesOfRuns(instrument, { "field.scan": scan, limit: "20" })) {
        runs.push(...page.runs);
        for (const id of page.lost) lost.add(id);
        for (const run of page.runs) {
          if (run.state !== "finished" || run.cancelled) continue;
          const rates = points.get(run.id)?.rates ?? (await ratesOf(instrument, run));
          points.set(run.id, { ...run, rates });
        }
        if (stop.signal.aborted || (page.older ?? 0) <= settled + 1) break;
        if (points.size > known) show({ whole: false });
      }
      const stopping = runs.filter((run) => run.state === "stopping" && !run.cancelled);
      show({ whole: true, stopping: stopping.map(({ id }) => id).reverse(), error: undefined });
      const unfinished = runs.findLast((run) => run.state !== "finished");
      settled = (unfinished ?? runs[0] ?? { id: settled + 1 }).id - 1;
    };
    const poll = async () => {
      await read().catch((error: unknown) => show({ whole: false, error: describeError(error) }));
      if (!stop.signal.aborted) timer = window.setTimeout(() => void poll(), POLL_MS);
    };
    setFound(NOT_READ);
    void poll();
    return () => {
      stop.abort();
      clearTimeout(timer);
    };
  }, [instrument, scan]);
  return found;
}

/** A published number, in the unit that the first point to have it gives it. */
export interface Signal {
  name: string;
  label: string;
  of: (run: Run) => ResultHead | undefined;
}

export function signalsOf(runs: Run[]): Signal[] {
  const units = new Map<string, string>();
  for (const [name, { kind, unit }] of runs.flatMap((run) => Object.entries(run.results ?? {})))
    if (kind === "number" && !units.has(name)) units.set(name, unit);
  return [...units].map(([name, unit]) => ({
    name,
    label: withUnit(name, unit),
    of: ({ results }) => {
      const its = results?.[name];
      return its?.kind === "number" && its.unit === unit ? its : undefined;
    },
  }));
}

/** Something that counts can be plotted against. */
export interface Position {
  key: string;
  label: string;
  of: (run: Run) => number | null;
}

/** How much further a sensor moves between the runs than within them. */
function stepping(runs: Run[], name: string): number {
  const all = runs.flatMap((run) => run.sensors[name] ?? []);
  const whole = Math.max(...all.map(({ max }) => max)) - Math.min(...all.map(({ min }) => min));
  const within = all.reduce((sum, { min, max }) => sum + max - min, 0) / all.length;
  return whole > 0 ? 1 - within / whole : -1;
}

/**
 * The likeliest to be what the scan steps comes first. That is a field that most of its runs differ
 * in, since somebody wrote it down, and otherwise a sensor.
 */
export function positionsOf(runs: Run[]): Position[] {
  const sensors = [...new Set(runs.flatMap((run) => Object.keys(run.sensors)))]
    .sort((a, b) => stepping(runs, b) - stepping(runs, a))
    .map((name): Position => {
      const unit = runs.flatMap((run) => run.sensors[name] ?? [])[0]?.unit ?? "";
      return {
        key: `sensor.${name}`,
        label: withUnit(name, unit),
        of: ({ sensors: { [name]: its } }) => (its?.unit === unit ? its.mean : null),
      };
    });
  const fields = [...new Set(runs.flatMap((run) => Object.keys(run.fields)))]
    .filter((name) => name !== "scan")
    .map((name): Position => ({
      key: `field.${name}`,
      label: name,
      of: ({ fields: { [name]: its } }) =>
        String(its).trim() && Number.isFinite(Number(its)) ? Number(its) : null,
    }))
    .filter(({ of }) => runs.some((run) => of(run) !== null));
  const stepped = fields.filter(
    ({ of }) => new Set(runs.flatMap((run) => of(run) ?? [])).size > Math.max(runs.length / 2, 1),
  );
  return [
    ...new Set([...stepped, ...sensors, ...fields]),
    { key: "run", label: "run", of: (run) => run.id },
  ];
}

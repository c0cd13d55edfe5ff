// The runs that share the field `scan`, as points.

import { useEffect, useState } from "preact/hooks";
import { PATIENCE_MS, describeError, instrumentPath, request } from "../api/http";
import type { MaskHeader, Run } from "../api/types";
import { withUnit } from "./format";
import { pagesOfRuns } from "./run-search";

const POLL_MS = 1000;

/** A finished run. If it may have had more than one mask, it has no rate. */
export interface ScanPoint extends Run {
  oneMask?: boolean;
}

/** Only a histogram of the whole run can tell which masks it had. */
async function hasOneMask(instrument: string, run: Run): Promise<boolean> {
  if (run.exposure.masked === 0) return true;
  const first = Math.min(...run.histograms.map((one) => one.first_pulse));
  const last = Math.max(...run.histograms.map((one) => one.last_pulse));
  const whole = run.histograms.find((one) => one.first_pulse === first && one.last_pulse === last);
  if (!whole) return false;
  const path = `${instrumentPath(instrument)}/histograms/${encodeURIComponent(whole.name)}`;
  const query = `sum=run:${run.id}&binning=${whole.id}&mask=true`;
  const { content } = await request(`${path}?${query}`, PATIENCE_MS);
  // Such a picture is a length of four bytes and a header.
  return (JSON.parse(await content.slice(4).text()) as MaskHeader).partly_masked.length === 0;
}

/** Its finished runs, oldest first. Each is read once, however long the scan. */
export function useScan(instrument: string, scan: string): { runs: ScanPoint[]; error?: string } {
  const [found, setFound] = useState<{ runs: ScanPoint[]; error?: string }>({ runs: [] });
  useEffect(() => {
    const points = new Map<number, ScanPoint>();
    const stop = new AbortController();
    let timer: number | undefined;
    // No run up to this one can still be added.
    let settled = 0;
    const show = (error?: string) => {
      if (!stop.signal.aborted)
        setFound({ runs: [...points.values()].sort((a, b) => a.id - b.id), error });
    };
    const read = async () => {
      const runs: Run[] = [];
      for await (const page of pagesOfRuns(instrument, { "field.scan": scan, limit: "20" })) {
        runs.push(...page.runs);
        for (const run of page.runs) {
          if (run.state !== "finished" || run.cancelled) continue;
          const oneMask = points.get(run.id)?.oneMask ?? (await hasOneMask(instrument, run));
          points.set(run.id, { ...run, oneMask });
        }
        show();
        if (stop.signal.aborted || (page.older ?? 0) <= settled + 1) break;
      }
      const unfinished = runs.findLast((run) => run.state !== "finished");
      settled = unfinished ? unfinished.id - 1 : (runs[0]?.id ?? settled);
    };
    const poll = async () => {
      await read().catch((error: unknown) => show(describeError(error)));
      if (!stop.signal.aborted) timer = window.setTimeout(() => void poll(), POLL_MS);
    };
    show();
    void poll();
    return () => {
      stop.abort();
      clearTimeout(timer);
    };
  }, [instrument, scan]);
  return found;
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

/** The sensor that is the likeliest to be the scan's motor comes first. */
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
  return [...sensors, ...fields, { key: "run", label: "run", of: (run) => run.id }];
}

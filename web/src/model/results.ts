// What users' programs have published for a run.

import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { PATIENCE_MS, describeError, getJson, instrumentPath, request } from "../api/http";
import type { ResultHead, WholeResult } from "../api/run-types";
import { measured, plural } from "./format";
import type { Loading } from "./hooks";

/** For which a gateway holds the request if there is no news. */
const HELD_MS = 2000;
const RETRY_MS = 1000;

interface ResultList {
  run: number;
  changes: number;
  results: Record<string, ResultHead>;
}

export function withItsError(value: number | null, error?: number | null): string {
  if (value === null) return "no number";
  if (typeof error !== "number") return measured(value, 7);
  // Enough digits to show the error's second.
  const digits = Math.floor(Math.log10(Math.abs(value))) - Math.floor(Math.log10(error)) + 2;
  return `${measured(value, Math.min(Math.max(digits || 7, 2), 15))} ± ${measured(error, 2)}`;
}

export function describeResult({ kind, value = null, error, unit, shape }: ResultHead): string {
  if (kind === "table") return `table of ${plural(shape[0] ?? 0, "row")}`;
  return `${kind === "array" ? `array of ${shape.join(" × ")}` : withItsError(value, error)} ${unit}`.trim();
}

async function readList(path: string): Promise<ResultList> {
  const { content } = await request(path, HELD_MS, undefined, HELD_MS);
  return JSON.parse(await content.text()) as ResultList;
}

/** Follows a run's results. The last that were known stay through an error. */
export function useResults(instrument: string, run: number | null): Loading<ResultList> {
  const [found, setFound] = useState<Loading<ResultList>>({ value: null, error: null });
  useLayoutEffect(() => {
    let wanted = run !== null;
    const poll = async (after?: number) => {
      if (!wanted) return;
      // All of a browser's tabs share six connections to a gateway, so hidden ones hold none.
      const rests = document.hidden;
      const query = after === undefined || rests ? "" : `?after=${after}&wait=${HELD_MS / 1000}`;
      const path = `${instrumentPath(instrument)}/results/${run}${query}`;
      const news = await readList(path).then(
        (value) => ({ value, error: null }),
        (error: unknown) => ({ error: describeError(error) }),
      );
      setFound((last) => (wanted ? { ...last, ...news } : last));
      if ("value" in news && !rests) void poll(news.value.changes);
      else setTimeout(() => void poll(), RETRY_MS);
    };
    void poll();
    return () => (wanted = false);
  }, [instrument, run]);
  return found.value?.run === run ? found : { value: null, error: null };
}

/** An array's or a table's values. It reads one version at a time, and skips any in between. */
export function useWholeResult(
  instrument: string,
  run: number,
  name: string,
  version: number,
): Loading<WholeResult> {
  const [found, setFound] = useState<Loading<WholeResult>>({ value: null, error: null });
  const reading = useRef(false);
  const isBehind = (found.value?.version ?? 0) < version;
  useLayoutEffect(() => {
    if (!isBehind || reading.current) return;
    reading.current = true;
    const path = `${instrumentPath(instrument)}/results/${run}?name=${encodeURIComponent(name)}`;
    const show = (news: Partial<Loading<WholeResult>>) => {
      reading.current = false;
      setFound((last) => ({ ...last, ...news }));
    };
    getJson<WholeResult>(path, PATIENCE_MS).then(
      (value) => show({ value, error: null }),
      (error: unknown) => setTimeout(() => show({ error: describeError(error) }), RETRY_MS),
    );
  }, [isBehind, found]);
  return found;
}

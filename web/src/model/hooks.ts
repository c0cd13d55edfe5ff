import type { RefObject } from "preact";
import { useEffect, useLayoutEffect, useState } from "preact/hooks";
import { toPicture, toReduced, type Packet, type Picture, type Reduced } from "../api/decode";
import { describeError, getJson, NO_ANSWER, token } from "../api/http";
import type { Histogram, MaskHeader, View } from "../api/types";
import type { Session } from "./session";

export interface Loading<Value> {
  value: Value | null;
  error: string | null;
}

const NOTHING_YET = { value: null, error: null };

/** Fetches `path` again and again. The last answer stays through an error or a change of token. */
export function usePolled<Answer>(
  path: string | null,
  periodMs: number,
  patienceMs?: number,
  doubtAfterMs?: number,
): Loading<Answer> {
  const [result, setResult] = useState<Loading<Answer>>(NOTHING_YET);
  useLayoutEffect(() => () => setResult(NOTHING_YET), [path]);
  useLayoutEffect(() => {
    let ended = false;
    let timer: number | undefined;
    const poll = async (from: string) => {
      if (doubtAfterMs !== undefined) {
        const doubt = () => setResult((last) => ({ ...last, error: last.error ?? NO_ANSWER }));
        timer = window.setTimeout(doubt, doubtAfterMs);
      }
      const update = await getJson<Answer>(from, patienceMs).then(
        (value) => ({ value, error: null }),
        (error: unknown) => ({ error: describeError(error) }),
      );
      if (ended) return;
      clearTimeout(timer);
      setResult((last) => ({ ...last, ...update }));
      timer = window.setTimeout(() => void poll(from), periodMs);
    };
    if (path !== null) void poll(path);
    return () => {
      ended = true;
      clearTimeout(timer);
    };
  }, [path, periodMs, token.value]);
  return result;
}

/** The fields of a view that choose only its rectangle and size. */
const FRAMING = new Set(["x", "y", "width", "height", "columns", "rows", "coarse"]);

/**
 * What `read` makes of a view's newest packet. While only the rectangle or size changes the last
 * one stays, but one of one sum or bank is never shown under the name of another.
 */
function useViews<Value>(
  session: Session,
  views: View[],
  read: (packet: Packet) => Value | null,
): Loading<Value>[] {
  const subjects = views.map((view) =>
    JSON.stringify(view, (key, value: unknown) => (FRAMING.has(key) ? undefined : value)),
  );
  const [results, setResults] = useState<Record<number, Loading<Value> & { subject?: string }>>({});
  useLayoutEffect(() => {
    const stops = views.map((view, index) => {
      const show = (result: Loading<Value>) =>
        setResults((last) => ({ ...last, [index]: { ...result, subject: subjects[index] } }));
      return session.feed.watch(view, {
        onPacket: (packet) => show({ value: read(packet), error: null }),
        onError: (error) => show({ value: null, error }),
      });
    });
    return () => stops.forEach((stop) => stop());
  }, [session, JSON.stringify(views)]);
  return subjects.map((subject, index) => {
    const result = results[index];
    return result?.subject === subject ? result : NOTHING_YET;
  });
}

export function usePictures(session: Session, views: View[]): Loading<Picture>[] {
  return useViews(session, views, ({ header, cells }) =>
    "tiles" in header ? toPicture(header, cells) : null,
  );
}

export function usePicture(session: Session, view: View | null): Loading<Picture> {
  return usePictures(session, view ? [view] : [])[0] ?? NOTHING_YET;
}

/** Past pulses keep the binning of their time, which one cell of their sum tells. */
export function useShownBinning(session: Session, histogram?: Histogram): Histogram | undefined {
  const past = histogram && session.sum.value.startsWith("pulses:");
  const cell = past ? { ...session.viewOf(histogram.name), width: 1, height: 1 } : null;
  const { value, error } = usePicture(session, cell);
  return past && error === null ? value?.histogram : histogram;
}

export function useCurves(session: Session, views: View[]): Loading<Reduced>[] {
  return useViews(
    session,
    views.map((view) => ({ ...view, coarse: true })),
    ({ header, cells }) => ("recipe" in header ? toReduced(header, cells) : null),
  );
}

/** The pixels that were masked during the pulses of each view's sum. */
export function useMasks(session: Session, views: View[]): Loading<MaskHeader>[] {
  return useViews(
    session,
    views.map(({ histogram, sum, part, era, binning }) => ({
      histogram,
      sum,
      part,
      era,
      binning,
      mask: true,
    })),
    ({ header }) => ("masked" in header ? header : null),
  );
}

export function useMask(session: Session, view: View | null): Loading<MaskHeader> {
  return useMasks(session, view ? [view] : [])[0] ?? NOTHING_YET;
}

export interface Size {
  width: number;
  height: number;
}

export function useSize(element: RefObject<HTMLElement>): Size {
  const [size, setSize] = useState<Size>({ width: 0, height: 0 });
  useLayoutEffect(() => {
    const target = element.current;
    if (!target) return undefined;
    const measure = () => setSize({ width: target.clientWidth, height: target.clientHeight });
    const observer = new ResizeObserver(measure);
    observer.observe(target);
    measure();
    return () => observer.disconnect();
  }, [element]);
  return size;
}

export function useKey(key: string, action: () => void): void {
  useEffect(() => {
    const listener = (event: KeyboardEvent) => {
      const inForm = (event.target as Element).closest("input, textarea, dialog");
      if (event.key === key && !inForm) action();
    };
    addEventListener("keydown", listener);
    return () => removeEventListener("keydown", listener);
  });
}

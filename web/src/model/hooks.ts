import type { RefObject } from "preact";
import { useEffect, useLayoutEffect, useState } from "preact/hooks";
import { toPicture, type Packet, type Picture } from "../api/decode";
import { describeError, getJson, token } from "../api/http";
import type { MaskHeader, View } from "../api/types";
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
): Loading<Answer> {
  const [result, setResult] = useState<Loading<Answer>>(NOTHING_YET);
  useLayoutEffect(() => () => setResult(NOTHING_YET), [path]);
  useLayoutEffect(() => {
    let ended = false;
    let timer: number | undefined;
    const poll = async (from: string) => {
      const update = await getJson<Answer>(from, patienceMs).then(
        (value) => ({ value, error: null }),
        (error: unknown) => ({ error: describeError(error) }),
      );
      if (ended) return;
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
function useView<Value>(
  session: Session,
  view: View | null,
  read: (packet: Packet) => Value | null,
): Loading<Value> {
  const subject = JSON.stringify(view, (key, value: unknown) =>
    FRAMING.has(key) ? undefined : value,
  );
  const [result, setResult] = useState<Loading<Value> & { subject?: string }>(NOTHING_YET);
  useLayoutEffect(() => {
    if (view === null) return undefined;
    return session.feed.watch(view, {
      onPacket: (packet) => setResult({ value: read(packet), error: null, subject }),
      onError: (error) => setResult({ value: null, error, subject }),
    });
  }, [session, JSON.stringify(view)]);
  return result.subject === subject ? result : NOTHING_YET;
}

export function usePicture(session: Session, view: View | null): Loading<Picture> {
  return useView(session, view, ({ header, cells }) =>
    "tiles" in header ? toPicture(header, cells) : null,
  );
}

/** The pixels that were masked during the pulses of a sum. */
export function useMask(session: Session, view: View | null): Loading<MaskHeader> {
  return useView(session, view && { ...view, mask: true }, ({ header }) =>
    "masked" in header ? header : null,
  );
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
      if (event.key === key) action();
    };
    addEventListener("keydown", listener);
    return () => removeEventListener("keydown", listener);
  });
}

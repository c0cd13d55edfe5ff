import { useLayoutEffect, useMemo } from "preact/hooks";
import type { RegionHeader } from "../api/types";
import { HISTORY_WINDOWS, type Slot } from "../model/history";
import type { Region } from "../model/route";
import type { Session } from "../model/session";

/** How many windows a region's picture lists: those that changed last, in that order. */
const LISTED = 50;

/** A region's counts in each complete window, for as long as the page remembers windows. */
export class RegionCounts {
  private readonly byWindow = new Map<string, number>();
  pixels: number | null = null;
  error: string | null = null;

  in({ era, first }: Slot): number | null {
    return this.byWindow.get(`${era}:${first}`) ?? null;
  }

  add({ pixels, windows }: RegionHeader): void {
    this.pixels = pixels;
    this.error = null;
    for (const { era, first_pulse, counts, complete } of windows) {
      if (complete) this.byWindow.set(`${era}:${first_pulse}`, counts);
    }
    for (const oldest of this.byWindow.keys()) {
      if (this.byWindow.size <= HISTORY_WINDOWS) break;
      this.byWindow.delete(oldest);
    }
  }
}

export type CountedRegion = Region & { counts: RegionCounts; source: string | undefined };

/** Null if it is not known, or if the region's bank was not live for the whole window. */
export function countIn({ counts, source }: CountedRegion, slot: Slot): number | null {
  if (source !== undefined && slot.absent.includes(source)) return null;
  return counts.in(slot);
}

/** Keeps a region's counts up to date. Returns the function that stops that. */
function follow(session: Session, histogram: string, { shape, counts }: CountedRegion): () => void {
  const watch = (windows: number, then: (header: RegionHeader) => void) =>
    session.feed.watch(
      { histogram, region: shape, windows },
      {
        onPacket: ({ header }) => {
          if (!("windows" in header)) return;
          counts.add(header);
          then(header);
          session.redraw();
        },
        onError: (error) => {
          counts.error = error;
          session.redraw();
        },
      },
    );
  let before: string[] | undefined;
  let endFilling: (() => void) | undefined;
  const end = watch(LISTED, ({ windows }) => {
    const listed = windows.map((window) => JSON.stringify(window));
    // Unless two pictures overlap, some window may have changed that neither lists.
    if (before && listed.length === LISTED && !before.includes(listed[0] ?? "")) {
      endFilling?.();
      endFilling = watch(HISTORY_WINDOWS, () => endFilling?.());
    }
    before = listed;
  });
  return () => {
    end();
    endFilling?.();
  };
}

/** Counts each region for as long as its shape is among `regions`. */
export function useRegionCounts(session: Session, regions: Region[]): CountedRegion[] {
  const kept = useMemo(() => new Map<string, RegionCounts>(), [session, session.restores.value]);
  const image = session.image.value;
  const keyOf = (region: Region) => JSON.stringify([region.index, region.shape]);
  const keys = regions.map(keyOf);
  for (const key of kept.keys()) if (!keys.includes(key)) kept.delete(key);
  const counted = regions.map((region) => {
    const counts = kept.get(keyOf(region)) ?? new RegionCounts();
    kept.set(keyOf(region), counts);
    const bank = session.description.banks.find(({ name }) => name === region.shape.bank);
    return { ...region, counts, source: bank?.source };
  });

  useLayoutEffect(() => {
    if (image === undefined) return undefined;
    const ends = counted.map((region) => follow(session, image, region));
    return () => ends.forEach((end) => end());
  }, [session, kept, image, keys.join()]);
  return counted;
}

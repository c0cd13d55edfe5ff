import { useLayoutEffect, useMemo } from "preact/hooks";
import type { RegionHeader } from "../api/types";
import { HISTORY_WINDOWS, type Slot } from "../model/history";
import type { Region } from "../model/route";
import type { Session } from "../model/session";

/** How many windows a region's picture lists: those that changed last, in that order. */
const LISTED = 50;
/** How often it looks for windows that no gateway has counted, and how many it asks for at once. */
const GAP_CHECK_MS = 1000;
const RECALLED = 600;
const UNAVAILABLE = 503;

/** A region's counts in each complete window, for as long as the page remembers windows. */
export class RegionCounts {
  private byWindow = new Map<string, number>();
  /** The windows that have their count, or cannot have one. */
  private readonly settled = new WeakSet<Slot>();
  /** The frames of the first and the latest picture. */
  private followed: { after: number; through: number } | null = null;
  pixels: number | null = null;
  error: string | null = null;

  in({ era, first }: Slot): number | null {
    return this.byWindow.get(`${era}:${first}`) ?? null;
  }

  add({ seq, pixels, windows }: RegionHeader): void {
    this.pixels = pixels;
    this.error = null;
    this.followed = { after: this.followed?.after ?? seq, through: seq };
    this.note(windows);
    this.forgetOldest();
  }

  /** The first few windows in a row that were completed while it was followed, but lack a count. */
  firstGap(slots: readonly Slot[]): Slot[] {
    const gap: Slot[] = [];
    const { after = 0, through = 0 } = this.followed ?? {};
    for (const slot of slots) {
      if (!this.settled.has(slot) && this.in(slot) !== null) this.settled.add(slot);
      const due = slot.standing !== "partial" && slot.seq > after && slot.seq <= through;
      const lacking = due && !this.settled.has(slot);
      const [first] = gap;
      if (first && (!lacking || slot.era !== first.era || gap.length === RECALLED)) break;
      if (lacking) gap.push(slot);
    }
    return gap;
  }

  /** An answer has the windows of one binning. If it has none of the gap's, nothing will. */
  fill(gap: Slot[], windows: RegionHeader["windows"]): void {
    this.note(windows);
    if (gap.every((slot) => this.in(slot) === null)) for (const slot of gap) this.settled.add(slot);
    const entries = [...this.byWindow].map((entry) => {
      const [era = 0, first = 0] = entry[0].split(":").map(Number);
      return { era, first, entry };
    });
    entries.sort((a, b) => a.era - b.era || a.first - b.first);
    this.byWindow = new Map(entries.map(({ entry }) => entry));
    this.forgetOldest();
  }

  private note(windows: RegionHeader["windows"]): void {
    for (const { era, first_pulse, counts, complete } of windows) {
      if (complete) this.byWindow.set(`${era}:${first_pulse}`, counts);
    }
  }

  private forgetOldest(): void {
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

/** Has the windows that no gateway counted read from the log. Returns the function that stops that. */
function fillGaps(
  session: Session,
  histogram: string,
  { shape, counts }: CountedRegion,
  isBusy: () => boolean,
): () => void {
  let endAsking: (() => void) | undefined;
  const ask = () => {
    if (endAsking || isBusy()) return;
    const gap = counts.firstGap(session.peekSlots());
    const [first, last] = [gap[0], gap.at(-1)];
    if (!first || !last) return;
    /** Without `windows`, it will ask again. */
    const finish = (windows?: RegionHeader["windows"]) => {
      endAsking?.();
      endAsking = undefined;
      if (windows) counts.fill(gap, windows);
      session.redraw();
    };
    const sum = `pulses:${first.first}-${last.last}`;
    endAsking = session.feed.watch(
      { histogram, region: shape, sum, era: first.era, windows: HISTORY_WINDOWS },
      {
        onPacket: ({ header }) => {
          if ("windows" in header) finish(header.windows);
        },
        onError: (_cause, status) => finish(status === UNAVAILABLE ? undefined : []),
      },
    );
  };
  const timer = setInterval(ask, GAP_CHECK_MS);
  return () => {
    clearInterval(timer);
    endAsking?.();
  };
}

/** Keeps a region's counts up to date. Returns the function that stops that. */
function follow(session: Session, histogram: string, region: CountedRegion): () => void {
  const { shape, counts } = region;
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
      endFilling = watch(HISTORY_WINDOWS, () => {
        endFilling?.();
        endFilling = undefined;
      });
    }
    before = listed;
  });
  const endGaps = fillGaps(session, histogram, region, () => endFilling !== undefined);
  return () => {
    end();
    endGaps();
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

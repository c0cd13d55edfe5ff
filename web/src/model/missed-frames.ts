import type { Missed } from "../api/feed";
import { getJson, instrumentPath } from "../api/http";
import type { Frame } from "../api/types";
import { HISTORY_WINDOWS } from "./history";

interface Page {
  frames: Frame[];
  seq: number;
  /** The number before a leap, if the one that was asked for lies in it. */
  after?: number;
  rewound?: boolean;
}

/** Pages of the frames that were missed, as far back as the page remembers windows. */
export async function* missedFrames(instrument: string, missed: Missed): AsyncGenerator<Frame[]> {
  const fetchAfter = (seq: number) =>
    getJson<Page>(`${instrumentPath(instrument)}/frames?after=${seq}`);
  let { through } = missed;
  let wanted = HISTORY_WINDOWS;
  // Each turn goes back as far as a leap of the numbers.
  while (wanted > 0 && through > missed.after) {
    const after = Math.max(missed.after, through - wanted);
    let page = await fetchAfter(after);
    const beforeLeap = page.after;
    for (;;) {
      if (page.rewound) return;
      const frames = page.frames.filter(({ seq }) => seq <= through);
      wanted -= frames.length;
      yield frames;
      if (page.seq >= through) break;
      page = await fetchAfter(page.seq);
    }
    if (beforeLeap === undefined) return;
    through = beforeLeap;
  }
}

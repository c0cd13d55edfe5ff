import { signal } from "@preact/signals";

export type Tone = "good" | "warn" | "bad" | "quiet";

export interface Notice {
  tone: Tone;
  text: string;
}

const MAX_NOTICES = 4;
const GOOD_NEWS_MS = 5000;

export const notices = signal<Notice[]>([]);

export function dismiss(notice: Notice): void {
  notices.value = notices.value.filter((other) => other !== notice);
}

export function dismissErrors(): void {
  notices.value = notices.value.filter(({ tone }) => tone !== "bad");
}

/** Good news goes away by itself, and takes earlier errors with it. A warning stays. */
export function notify(tone: Tone, text: string): Notice {
  const notice = { tone, text };
  if (tone === "good") dismissErrors();
  notices.value = [...notices.value, notice].slice(-MAX_NOTICES);
  if (tone === "good") setTimeout(() => dismiss(notice), GOOD_NEWS_MS);
  return notice;
}

import { getJson, instrumentPath, PATIENCE_MS } from "../api/http";
import type { Run } from "../api/types";

export interface PageOfRuns {
  runs: Run[];
  older: number | null;
  /** The runs of this page whose records no archive has. */
  lost: number[];
}

/** By the API's keys, such as `field.sample`. */
export type Search = Record<string, string>;

export function pagePath(instrument: string, search: Search, before: number | null): string {
  const query = Object.entries(before === null ? search : { ...search, before })
    .map((pair) => pair.map(encodeURIComponent).join("="))
    .join("&");
  return `${instrumentPath(instrument)}/runs${query && "?"}${query}`;
}

/** The runs that a search finds, newest first. */
export async function* pagesOfRuns(instrument: string, search: Search) {
  let before: number | null = null;
  do {
    const page: PageOfRuns = await getJson(pagePath(instrument, search, before), PATIENCE_MS);
    yield page;
    before = page.older;
  } while (before !== null);
}

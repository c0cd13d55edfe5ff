import { getJson, instrumentPath, PATIENCE_MS } from "../api/http";
import type { Run } from "../api/types";

export interface PageOfRuns {
  runs: Run[];
  older: number | null;
  /** The runs of this page whose records no archive has. */
  lost: number[];
}

/** By the API's keys, such as `field.sample`, or by `run` for one run's number. */
export type Search = Record<string, string>;

export function pagePath(instrument: string, search: Search, before: number | null): string {
  const keys = search.run === undefined ? search : { limit: 1, before: Number(search.run) + 1 };
  const query = Object.entries(before === null ? keys : { ...keys, before })
    .map((pair) => pair.map(encodeURIComponent).join("="))
    .join("&");
  return `${instrumentPath(instrument)}/runs${query && "?"}${query}`;
}

/** The gateway does not search by number, and gives the newest run in place of one to come. */
export function foundIn(page: PageOfRuns, { run }: Search): PageOfRuns {
  if (run === undefined) return page;
  const isWanted = (id: number) => id === Number(run);
  return {
    runs: page.runs.filter(({ id }) => isWanted(id)),
    older: null,
    lost: page.lost.filter(isWanted),
  };
}

/** The runs that a search finds, newest first. */
export async function* pagesOfRuns(instrument: string, search: Search) {
  let before: number | null = null;
  do {
    const page = foundIn(await getJson(pagePath(instrument, search, before), PATIENCE_MS), search);
    yield page;
    before = page.older;
  } while (before !== null);
}

/** The scans that a run is a point of. */
export function scansOf({ fields: { scan = [] } }: Run): string[] {
  return [scan].flat().map(String);
}

// Whether the runs that are laid over a plot counted the same pixels as it.

import type { IdRange, MaskHeader, View } from "../api/types";
import { ofRun } from "./downloads";
import { useMasks } from "./hooks";
import type { Session } from "./session";

function clipped(ranges: IdRange[], ids: IdRange[]): IdRange[] {
  return ids.flatMap(([first, last]) =>
    ranges
      .map(([from, to]): IdRange => [Math.max(from, first), Math.min(to, last)])
      .filter(([from, to]) => from <= to),
  );
}

/** For each of the runs, the caveat that its label needs, or none. */
export function useMaskCaveats(session: Session, view: View | null, runs: number[]): string[][] {
  const views = view && runs.length > 0 ? [view, ...runs.map((run) => ofRun(view, run))] : [];
  const [own, ...others] = useMasks(session, views);
  const histogram = session.histograms.value?.find(({ name }) => name === view?.histogram);
  const named = view?.bank === undefined ? (histogram?.banks ?? []) : [view.bank];
  const ids = session.makeup.banks
    .filter(({ name }) => !histogram?.monitor && (named.length === 0 || named.includes(name)))
    .flatMap((bank) => bank.ids);
  const keyOf = (mask: MaskHeader) => String(clipped(mask.masked, ids));
  const changed = (mask: MaskHeader) => clipped(mask.partly_masked, ids).length > 0;
  return others.map(({ value, error }) => {
    if (!own?.value || !value) return (error ?? own?.error) ? ["mask not known"] : [];
    if (changed(value)) return ["masked part of the time"];
    return changed(own.value) || keyOf(value) !== keyOf(own.value) ? ["another mask"] : [];
  });
}

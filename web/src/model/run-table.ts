// The list of runs as it is downloaded.

import type { Run } from "../api/types";
import type { Cell } from "./downloads";
import type { PageOfRuns } from "./run-search";
import { deletionOf, holdsOf, shortfallsOf, stateOf, vetoedEventsOf } from "./shortfalls";

type Column = [heading: string, of: (run: Run) => Cell];

const COLUMNS: Column[] = [
  ["run", (run) => run.id],
  ["title", (run) => run.title],
  ["state", (run) => (run.cancelled ? stateOf(run) : run.state)],
  ["seconds", (run) => run.exposure.seconds],
  ["events", (run) => run.exposure.events],
  ["charge_uah", (run) => run.exposure.charge_uah],
  ["audit", (run) => (run.cancelled ? null : run.audit)],
  ["recount", ({ recount }) => recount && (recount.equal ? "equal" : "different")],
  ["notes", (run) => [...shortfallsOf(run), ...holdsOf(run), ...deletionOf(run)].join(" ")],
  ["counts", (run) => run.exposure.counts],
  ["vetoed_events", vetoedEventsOf],
  ["start_utc", ({ start_ns }) => (start_ns ? new Date(start_ns / 1e6).toISOString() : null)],
];

function columnOf(field: string): Column {
  const of = ({ fields }: Run) => {
    const value = Object.hasOwn(fields, field) ? fields[field] : null;
    return Array.isArray(value) ? value.join("; ") : (value ?? null);
  };
  return [`field.${field}`, of];
}

/** With its headings, and a row also for each run whose record is lost. */
export function tableOfRuns(pages: PageOfRuns[]): Cell[][] {
  const runs = pages.flatMap((page) => page.runs);
  const fields = [...new Set(runs.flatMap((run) => Object.keys(run.fields)))].sort();
  const columns = [...COLUMNS, ...fields.map(columnOf)];
  const lost = pages
    .flatMap((page) => page.lost)
    .map((run) => {
      const known: Record<string, Cell> = { run, notes: "No archive has its record." };
      return columns.map(([heading]) => known[heading] ?? null);
    });
  return [
    columns.map(([heading]) => heading),
    ...runs.map((run) => columns.map(([, of]) => of(run))),
    ...lost,
  ];
}

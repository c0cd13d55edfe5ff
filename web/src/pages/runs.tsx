import { useState } from "preact/hooks";
import { describeError } from "../api/http";
import type { Run } from "../api/types";
import { CancelDialog } from "../live/stop-dialog";
import { saveTable } from "../model/downloads";
import { calendar, duration, exact, list, measured } from "../model/format";
import { usePolled } from "../model/hooks";
import { addressOf, adjust, route } from "../model/route";
import { foundIn, pagePath, pagesOfRuns, type PageOfRuns, type Search } from "../model/run-search";
import { tableOfRuns } from "../model/run-table";
import type { Session } from "../model/session";
import { deletionOf, holdsOf, shortfallsOf, stateOf } from "../model/shortfalls";
import { Badge, Dialogs, useAsk } from "../parts/controls";
import { Panel } from "../parts/panel";
import { justOrdered, ReduceButton, ReductionLine } from "./reductions";
import { RunDetails, RunFiles, RunSearch } from "./run-details";
import { ScanPanel, useShownScan } from "./scan";

const POLL_MS = 1000;
const EAGER_POLL_MS = 100;

function Verdict({ equal, otherwise }: { equal: boolean | null; otherwise: string }) {
  if (equal === null) return <span class="muted">{otherwise}</span>;
  return <Badge tone={equal ? "good" : "bad"}>{equal ? "equal" : "different"}</Badge>;
}

function Headings() {
  return (
    <tr>
      {["Run", "Title", "Started", "By"].map((heading) => (
        <th>{heading}</th>
      ))}
      {["Time", "Events", "Counts", "Charge (µAh)"].map((heading) => (
        <th class="number">{heading}</th>
      ))}
      {["State", "Audit", "Recount", "File", ""].map((heading) => (
        <th>{heading}</th>
      ))}
    </tr>
  );
}

function CancelButton({ session, run }: { session: Session; run: Run }) {
  const ask = useAsk();
  if (run.state !== "planned" || run.cancelled || !session.may("steer")) return null;
  const open = () =>
    ask((close) => <CancelDialog session={session} run={run.id} onClose={close} />);
  return <button onClick={open}>Cancel</button>;
}

function RunRow({ session, run }: { session: Session; run: Run }) {
  const { id, exposure, audit, state } = run;
  const finished = state === "finished" && !run.cancelled;
  const awaited = list(session.awaitedBy(run));
  return (
    <tr>
      <td>
        <a href={addressOf({ ...route.value, tab: "live", sum: `run:${id}`, run: undefined })}>
          Run {id}
        </a>
      </td>
      <td class="wide">
        <bdi>{run.title}</bdi>
        <RunDetails run={run} />
        {shortfallsOf(run).map((sentence) => (
          <p class="warn">{sentence}</p>
        ))}
        {awaited && <p class="warn">It waits for {awaited}, so its counts may still rise.</p>}
        {holdsOf(run).length > 0 && <p class="muted">{holdsOf(run).join(" ")}</p>}
        {run.deleted && <p class="muted">{deletionOf(run)}</p>}
        {run.reductions?.map((one) => (
          <ReductionLine key={one.id} {...{ session, run }} reduction={one} />
        ))}
      </td>
      <td>{run.start_ns ? calendar(run.start_ns / 1e9) : ""}</td>
      <td>{run.started_by}</td>
      <td class="number">{duration(exposure.seconds)}</td>
      <td class="number">{exact(exposure.events)}</td>
      <td class="number">{exact(exposure.counts)}</td>
      <td class="number">{measured(exposure.charge_uah)}</td>
      <td>
        {finished || run.cancelled ? (
          stateOf(run)
        ) : (
          <Badge tone={state === "stopping" ? "warn" : "good"}>{stateOf(run)}</Badge>
        )}
      </td>
      <td>
        <Verdict
          equal={
            run.cancelled || audit === "pending" || audit === "impossible"
              ? null
              : audit === "equal"
          }
          otherwise={finished ? audit : ""}
        />
      </td>
      <td>
        <Verdict equal={run.recount?.equal ?? null} otherwise={finished ? "not done" : ""} />
      </td>
      <td>
        <RunFiles instrument={session.description.name} run={run} />
      </td>
      <td>
        <ReduceButton session={session} run={run} />
        <CancelButton session={session} run={run} />
      </td>
    </tr>
  );
}

async function saveRuns(instrument: string, search: Search): Promise<void> {
  const pages: PageOfRuns[] = [];
  for await (const page of pagesOfRuns(instrument, search)) pages.push(page);
  saveTable([instrument, "runs"], tableOfRuns(pages));
}

export function RunsPage({ session }: { session: Session }) {
  const { name } = session.description;
  const { search = {}, pages: trail = [] } = route.value;
  const setTrail = (pages: number[]) => adjust({ pages: pages.length > 0 ? pages : undefined });
  const [failure, setFailure] = useState<string | null>(null);
  const { value: page, error } = usePolled<PageOfRuns>(
    pagePath(name, search, trail.at(-1) ?? null),
    justOrdered.value ? EAGER_POLL_MS : POLL_MS,
  );
  const value = page && foundIn(page, search);
  const runs = value?.runs ?? [];
  const older = value?.older ?? null;
  const save = () => {
    setFailure(null);
    saveRuns(name, search).catch((cause: unknown) => setFailure(describeError(cause)));
  };
  const find = (wanted: Search) =>
    adjust({ search: Object.keys(wanted).length > 0 ? wanted : undefined, pages: undefined });
  const scan = useShownScan(value?.runs);
  const controls = (
    <>
      <RunSearch key={JSON.stringify(search)} {...{ session, runs, search }} onSearch={find} />
      <span class="downloads">
        <button onClick={save}>CSV</button>
      </span>
    </>
  );
  return (
    <main class="sheet">
      {scan !== undefined && <ScanPanel key={scan} session={session} scan={scan} />}
      <Panel title="Runs" controls={controls}>
        {(error ?? failure) && <p class="bad">{error ?? failure}</p>}
        <Dialogs>
          <table>
            <Headings />
            {runs.map((run) => (
              <RunRow key={run.id} session={session} run={run} />
            ))}
          </table>
        </Dialogs>
        {value && value.lost.length > 0 && (
          <p class="bad">No archive has the record of run {list(value.lost.map(String))}.</p>
        )}
        {value && runs.length + value.lost.length === 0 && (
          <p class="muted">
            {Object.keys(search).length === 0
              ? "No run has been started yet."
              : `No ${older === null ? "" : "recent "}run matches.`}
          </p>
        )}
        {trail.length > 0 && (
          <button onClick={() => setTrail(trail.slice(0, -1))}>Newer runs</button>
        )}
        {older !== null && <button onClick={() => setTrail([...trail, older])}>Older runs</button>}
      </Panel>
      <p class="muted">
        The audit compares a run's totals with those that the workers kept themselves. The recount,{" "}
        <code>halvard recount {name} --run ID</code>, bins every saved event again.
      </p>
    </main>
  );
}

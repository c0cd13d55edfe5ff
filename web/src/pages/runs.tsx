import { useState } from "preact/hooks";
import { instrumentPath } from "../api/http";
import type { Run } from "../api/types";
import { saveTable } from "../model/downloads";
import { calendar, duration, exact, measured } from "../model/format";
import { usePolled } from "../model/hooks";
import { addressOf, route } from "../model/route";
import type { Session } from "../model/session";
import { Badge } from "../parts/controls";
import { Panel } from "../parts/panel";

const POLL_MS = 1000;
const PAGE_OF_RUNS = 100;

function Verdict({ equal, otherwise }: { equal: boolean | null; otherwise: string }) {
  if (equal === null) return <span class="muted">{otherwise}</span>;
  return <Badge tone={equal ? "good" : "bad"}>{equal ? "equal" : "different"}</Badge>;
}

function RunRow({ run }: { run: Run }) {
  const { id, exposure, audit, state } = run;
  const finished = state === "finished";
  return (
    <tr>
      <td>
        <a href={addressOf({ ...route.value, tab: "live", sum: `run:${id}` })}>Run {id}</a>
      </td>
      <td class="wide">
        <bdi>{run.title}</bdi>
      </td>
      <td>{run.start_ns ? calendar(run.start_ns / 1e9) : ""}</td>
      <td>{run.started_by}</td>
      <td class="number">{duration(exposure.seconds)}</td>
      <td class="number">{exact(exposure.events)}</td>
      <td class="number">{measured(exposure.charge_uah)}</td>
      <td>{finished ? state : <Badge tone="good">{state}</Badge>}</td>
      <td>
        <Verdict
          equal={audit === "pending" || audit === "impossible" ? null : audit === "equal"}
          otherwise={finished ? audit : ""}
        />
      </td>
      <td>
        <Verdict equal={run.recount?.equal ?? null} otherwise={finished ? "not done" : ""} />
      </td>
    </tr>
  );
}

function saveRuns(instrument: string, runs: Run[]): void {
  const heading = ["run", "title", "state", "seconds", "events", "charge_uah", "audit", "recount"];
  const rows = runs.map(({ id, title, state, exposure, audit, recount }) => [
    ...[id, title, state, exposure.seconds, exposure.events, exposure.charge_uah, audit],
    recount && (recount.equal ? "equal" : "different"),
  ]);
  saveTable([instrument, "runs"], [heading, ...rows]);
}

export function RunsPage({ session }: { session: Session }) {
  const { name } = session.description;
  const { value, error } = usePolled<{ runs: Run[] }>(`${instrumentPath(name)}/runs`, POLL_MS);
  const [shown, setShown] = useState(PAGE_OF_RUNS);
  const runs = value?.runs ?? [];
  const csv = (
    <span class="downloads">
      <button onClick={() => saveRuns(name, runs)}>CSV</button>
    </span>
  );
  return (
    <main class="sheet">
      <Panel title="Runs" controls={csv}>
        {error && <p class="bad">{error}</p>}
        <table>
          <tr>
            {["Run", "Title", "Started", "By"].map((heading) => (
              <th>{heading}</th>
            ))}
            {["Time", "Events", "Charge (µAh)"].map((heading) => (
              <th class="number">{heading}</th>
            ))}
            {["State", "Audit", "Recount"].map((heading) => (
              <th>{heading}</th>
            ))}
          </tr>
          {runs.slice(0, shown).map((run) => (
            <RunRow key={run.id} run={run} />
          ))}
        </table>
        {value && runs.length === 0 && <p class="muted">No run has been started yet.</p>}
        {runs.length > shown && (
          <button onClick={() => setShown(shown + PAGE_OF_RUNS)}>Show older runs</button>
        )}
      </Panel>
      <p class="muted">
        The audit compares a run's totals with those that the workers kept themselves. The recount,{" "}
        <code>halvard recount {name} --run ID</code>, bins every saved event again.
      </p>
    </main>
  );
}

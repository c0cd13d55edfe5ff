import { useState } from "preact/hooks";
import { instrumentPath } from "../api/http";
import type { Report } from "../api/types";
import { list, measured, plural } from "../model/format";
import { namesIn } from "../model/history";
import { usePolled } from "../model/hooks";
import type { Tone } from "../model/notices";
import type { Session } from "../model/session";
import { Dialog } from "../parts/controls";
import { Panel } from "../parts/panel";

const POLL_MS = 1000;
const DOWN = ["unreachable", "dead", "paused", "failed"];
const STRUGGLING = ["late", "rebuilding", "recovering", "opening"];
const UNKNOWN = "unknown";
const LATE = "Its counts are missing from a window.";

/** In the order in which events pass them, apart from the tree. */
const SERVICES = [
  ["ingest", "Ingest"],
  ["log", "Log nodes"],
  ["archiver", "Archivers"],
  ["gateway", "Gateways"],
  ["exporter", "Exporters"],
  ["etcd", "etcd"],
] as const;

function toneOf({ state, problems }: Report): Tone {
  if (DOWN.includes(state)) return "bad";
  if (problems.length > 0 || STRUGGLING.includes(state)) return "warn";
  return state === "absent" || state === UNKNOWN ? "quiet" : "good";
}

/** Adds what the frames say, since a paused process cannot say that it is late. */
function withLateness(report: Report, missing: string[]): Report {
  const problems = missing.includes(report.name) ? [...report.problems, LATE] : report.problems;
  return { ...report, problems, parts: report.parts.map((part) => withLateness(part, missing)) };
}

/** What is left of a report once no gateway can renew it. */
function forgotten(report: Report): Report {
  return {
    ...report,
    state: UNKNOWN,
    problems: [],
    metrics: {},
    parts: report.parts.map(forgotten),
  };
}

/** Whether what a healthy source sends would be saved. If not, its lateness says nothing of it. */
function takesInput(processes: Report[]): boolean {
  const down = (wanted: string) =>
    processes.filter(({ role }) => role === wanted).map(({ state }) => DOWN.includes(state));
  return down("ingest").includes(false) && down("log").filter(Boolean).length < 2;
}

/** Each source as the ingest that writes its stream reports it. */
function sourcesOf(session: Session, processes: Report[], missing: string[]): Report[] {
  const reported = processes.filter(({ role }) => role === "ingest").flatMap(({ parts }) => parts);
  return session.description.sources.map(({ name }) => {
    const candidates = reported.filter((part) => part.name === name);
    const found = candidates.find(({ state }) => state !== "absent") ?? candidates[0];
    const unknown = { name, state: UNKNOWN, problems: [], metrics: {}, parts: [] };
    return found ?? withLateness(unknown, missing);
  });
}

interface GroupProps {
  reports: Report[];
  onChoose: (name: string) => void;
}

function Tiles({ reports, onChoose }: GroupProps) {
  return (
    <div class="tiles">
      {reports.map((report) => (
        <button class={`tile ${toneOf(report)}`} onClick={() => onChoose(report.name)}>
          <b>{report.name}</b> <span>{report.state}</span>
        </button>
      ))}
    </div>
  );
}

function Nodes({ reports, onChoose }: GroupProps) {
  return (
    <div class="nodes">
      {reports.map((node) => (
        <div class={`node ${toneOf(node)}`}>
          <button title={node.state} onClick={() => onChoose(node.name)}>
            {node.name}
          </button>
          <div>
            {node.parts.map((worker) => (
              <button
                class={`worker ${toneOf(worker)}`}
                title={`${worker.name}: ${worker.problems.includes(LATE) ? "late" : worker.state}`}
                onClick={() => onChoose(worker.name)}
              >
                {{ good: "", quiet: "", warn: "!", bad: "×" }[toneOf(worker)]}
              </button>
            ))}
          </div>
        </div>
      ))}
    </div>
  );
}

function Details({ report }: { report: Report | undefined }) {
  if (!report) return <p class="muted">Choose a source, process or worker to see its figures.</p>;
  return (
    <>
      <p>
        <b>{report.name}</b> <span class={toneOf(report)}>{report.state}</span>
      </p>
      {report.problems.map((problem) => (
        <p class="warn">{problem}</p>
      ))}
      <table>
        {Object.entries(report.metrics).map(([name, value]) => (
          <tr>
            <td>{name.replaceAll("_", " ")}</td>
            <td class="number">{Number.isInteger(value) ? value : measured(value)}</td>
          </tr>
        ))}
      </table>
    </>
  );
}

function Problems({ reports }: { reports: Report[] }) {
  const affected = new Map<string, { problem: string; names: string[] }>();
  // What is down comes first, since the rest often follows from it.
  const isDown = ({ state }: Report) => Number(DOWN.includes(state));
  for (const { name, state, problems } of [...reports].sort((a, b) => isDown(b) - isDown(a))) {
    const amiss = problems.length === 0 && [...DOWN, ...STRUGGLING].includes(state);
    for (const problem of amiss ? [state] : problems) {
      // Sentences that differ only in a stream's name or a figure say the same. Details has each.
      const gist = problem.replace(/\S+\/\S+|[\d.]*\d/g, "");
      const known = affected.get(gist) ?? { problem, names: [] };
      affected.set(gist, { ...known, names: [...new Set(known.names).add(name)] });
    }
  }
  if (affected.size === 0) return <p class="good">Nothing is wrong.</p>;
  return (
    <>
      {[...affected.values()].map(({ problem, names }) => (
        <p class="warn">
          <b>{list(names)}:</b> {problem}
        </p>
      ))}
    </>
  );
}

function SignOff({ session, name }: { session: Session; name: string }) {
  const [asking, setAsking] = useState(false);
  const signOff = () => session.command({ command: "close_source", name }, `${name} is signed off`);
  return (
    <p>
      <button class="danger" onClick={() => setAsking(true)}>
        Sign it off
      </button>
      {asking && (
        <Dialog
          title={`Sign ${name} off?`}
          action="Sign off"
          onSubmit={signOff}
          onClose={() => setAsking(false)}
        >
          <p>
            Windows and runs complete without it. What it has not sent for them will be refused.
          </p>
        </Dialog>
      )}
    </p>
  );
}

export function HealthPage({ session }: { session: Session }) {
  const path = `${instrumentPath(session.description.name)}/health`;
  const { value, error: failure } = usePolled<{ processes: Report[] }>(path, POLL_MS);
  const error = session.cutOff() ? "No gateway answers." : failure;
  const [chosen, onChoose] = useState<string | null>(null);
  const saving = takesInput(value?.processes ?? []);
  const isSource = (name: string) => session.description.sources.some((one) => one.name === name);
  const missing = namesIn(session.openWindows(), (slot) => slot.missing).filter(
    (name) => saving || !isSource(name),
  );
  const processes = (value?.processes ?? []).map((report) =>
    error === null ? withLateness(report, missing) : forgotten(report),
  );
  const inRole = (role: string) => processes.filter((report) => report.role === role);
  const sources = sourcesOf(session, processes, missing).map((report) =>
    error === null ? report : forgotten(report),
  );
  const workers = inRole("node").flatMap((node) => node.parts);
  const all = [...sources, ...processes, ...workers];
  const silent = sources.find(({ name }) => name === chosen && missing.includes(name));
  return (
    <main class="health">
      <div>
        <Panel title="Sources">
          <Tiles reports={sources} onChoose={onChoose} />
        </Panel>
        <div class="services">
          {SERVICES.filter(([role]) => inRole(role).length > 0).map(([role, title]) => (
            <Panel title={title}>
              <Tiles reports={inRole(role)} onChoose={onChoose} />
            </Panel>
          ))}
        </div>
        <Panel title="Tree">
          <h3>Roots</h3>
          <Tiles reports={inRole("root")} onChoose={onChoose} />
          {inRole("merger").length > 0 && <h3>Mergers</h3>}
          <Tiles reports={inRole("merger")} onChoose={onChoose} />
          <h3>
            {plural(workers.length, "worker")} on {plural(inRole("node").length, "node")}
          </h3>
          <Nodes reports={inRole("node")} onChoose={onChoose} />
        </Panel>
      </div>
      <div>
        <Panel title="Problems">
          {error ? <p class="bad">{error}</p> : value && <Problems reports={all} />}
        </Panel>
        <Panel title="Details">
          <Details report={all.find(({ name }) => name === chosen)} />
          {silent && !error && session.may("administer") && (
            <SignOff session={session} name={silent.name} />
          )}
        </Panel>
      </div>
    </main>
  );
}

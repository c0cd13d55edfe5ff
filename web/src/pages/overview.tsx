import type { Overview } from "../api/types";
import { duration, steady } from "../model/format";
import type { Tone } from "../model/notices";
import { addressOf } from "../model/route";
import { Badge, Figure } from "../parts/controls";

function healthOf({ live, problems, complete_share }: Overview): [Tone, string] {
  if (problems.length > 0) return live ? ["warn", "Needs attention"] : ["bad", "Stalled"];
  if (!live) return ["quiet", "Idle"];
  if (complete_share < 1) return ["warn", `${Math.floor(complete_share * 100)}% complete`];
  return ["good", "Healthy"];
}

function Card({ instrument, known }: { instrument: Overview; known: boolean }) {
  const { name, run, events_per_s, beam_ua, problems } = instrument;
  const [tone, health] = known ? healthOf(instrument) : (["quiet", "Unknown"] as const);
  const measuring = known && (instrument.live || problems.length === 0);
  const noRun = events_per_s === null ? "No run of yours in progress" : "No run in progress";
  return (
    <a class="card" href={addressOf({ instrument: name })} aria-label={name}>
      <header>
        <h2>{name}</h2>
        <Badge tone={tone}>{health}</Badge>
      </header>
      <p class={run ? "clipped" : "muted"}>
        {run ? `Run ${run.id} · ${duration(run.exposure.seconds)} ` : noRun}
        {run?.state === "stopping" && "· stopping "}
        <bdi class="muted">{run?.title}</bdi>
      </p>
      <div class="row">
        <Figure label="Count rate" unit="events/s">
          {measuring && events_per_s !== null ? steady(events_per_s) : "–"}
        </Figure>
        <Figure label="Beam" unit="µA">
          {measuring ? beam_ua.toFixed(1) : "–"}
        </Figure>
      </div>
      {problems.map((problem) => (
        <p class="warn">{problem}</p>
      ))}
    </a>
  );
}

/** Unless they are `known`, the figures are those of the last answer. */
export function OverviewPage({ instruments, known }: { instruments: Overview[]; known: boolean }) {
  return (
    <main class="overview">
      {instruments.map((instrument) => (
        <Card key={instrument.name} instrument={instrument} known={known} />
      ))}
    </main>
  );
}

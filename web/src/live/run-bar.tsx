import { useState } from "preact/hooks";
import type { Run } from "../api/types";
import { duration, exact, list, measured, steady } from "../model/format";
import { namesIn } from "../model/history";
import { beamCurrent, eventRate, overall } from "../model/series";
import type { Session } from "../model/session";
import { stateOf, vetoedEventsOf } from "../model/shortfalls";
import { Figure, NEEDS_STEER } from "../parts/controls";
import { StartDialog } from "./start-dialog";
import { StopDialog } from "./stop-dialog";

/** How near a run is to the first of its presets that will stop it. */
function progressOf({ preset, exposure }: Run): { part: number; goal: string } | undefined {
  const { seconds = 0, charge_uah = 0, monitor } = preset;
  const relative_error = preset.result ? 0 : preset.relative_error;
  const goals = [preset.counts ?? 0, relative_error ? Math.round(relative_error ** -2) : 0].filter(
    Boolean,
  );
  // A run's record does not have the counts in a histogram.
  const counts = preset.histogram || goals.length === 0 ? 0 : Math.min(...goals);
  const counted = monitor ? (exposure.monitors[monitor] ?? 0) : exposure.counts;
  return [
    { part: exposure.seconds / seconds, goal: duration(seconds) },
    { part: exposure.charge_uah / charge_uah, goal: `${measured(charge_uah)} µAh` },
    { part: counted / counts, goal: `${exact(counts)} ${monitor ?? ""} counts` },
  ]
    .filter(({ part }) => Number.isFinite(part))
    .sort((a, b) => b.part - a.part)[0];
}

/** Each gate's range, beside its sensor's newest value. */
function describeGates(session: Session, { gates }: Run): string {
  const slot = session.recent(10).findLast(({ standing }) => standing !== "partial");
  const words = Object.entries(gates).map(([name, { range, unit }]) => {
    const value = slot?.sensors[session.description.sensors.findIndex((one) => one.name === name)];
    const amount = (number: number) => `${measured(number, 5)} ${unit}`.trim();
    const ends = range.flatMap((end, at) =>
      end === null ? [] : `${at === 0 ? "at least" : "at most"} ${amount(end)}`,
    );
    const now = typeof value === "number" ? `is ${amount(value)}` : "has no value";
    return `${name} ${now}, and must be ${ends.join(" and ") || "known"}`;
  });
  return words.join("; ");
}

/** The earlier runs that have ended and still lack something, while `run` goes on. */
function EarlierRuns({ session, run }: { session: Session; run: Run | null }) {
  const open = session.openWindows().filter((slot) => (slot.run ?? Infinity) < (run?.id ?? 0));
  const missing = namesIn(open, (slot) => slot.missing);
  if (missing.length === 0) return null;
  const runs = [...new Set(open.map((slot) => String(slot.run)))];
  return (
    <span class="warn" role="status">
      {" "}
      Run {list(runs)} still {runs.length > 1 ? "wait" : "waits"} for {list(missing)}.
    </span>
  );
}

function RunTitle({ session, run }: { session: Session; run: Run | null }) {
  if (!run) return <h1 class="muted">No run in progress</h1>;
  const stopping = run.state === "stopping";
  const progress = stopping ? undefined : progressOf(run);
  const missing = list(session.awaitedBy(run));
  return (
    <>
      <h1>
        Run {run.id} <bdi title={run.title}>{run.title}</bdi>
      </h1>
      <span class={missing ? "warn" : "muted"}>
        {stateOf(run)}
        {run.gated && ` (${describeGates(session, run)})`}
        {missing && `, waiting for ${missing}`}
        {run.started_by && `, started by ${run.started_by}`}
        {progress && `, until ${progress.goal} `}
        {progress && <progress value={progress.part} />}
      </span>
    </>
  );
}

function RunControl({ session, run }: { session: Session; run: Run | null }) {
  // The dialog keeps its run, so that it cannot stop one that began while it was open.
  const [asking, setAsking] = useState<"start" | "queue" | number | null>(null);
  const close = () => setAsking(null);
  const steers = session.may("steer");
  const hold = ({ id, paused }: Run) =>
    paused
      ? session.command({ command: "resume_run", run: id }, "The run resumes")
      : session.command({ command: "pause_run", run: id }, "The run pauses");
  return (
    <>
      {run && steers && (
        <>
          <button onClick={() => void hold(run)}>{run.paused ? "Resume run" : "Pause run"}</button>
          <button onClick={() => setAsking("queue")}>Queue run</button>
        </>
      )}
      <button
        class={run ? "danger" : "primary"}
        disabled={!steers}
        title={steers ? undefined : NEEDS_STEER}
        onClick={() => setAsking(run?.id ?? "start")}
      >
        {run ? "Stop run" : "Start run"}
      </button>
      {typeof asking === "string" && (
        <StartDialog session={session} queue={asking === "queue"} onClose={close} />
      )}
      {typeof asking === "number" && <StopDialog session={session} run={asking} onClose={close} />}
    </>
  );
}

/** Its events are all that were saved, also of pulses that its charge leaves out. */
function includedIn(run: Run): string | undefined {
  if (run.paused || run.paused_pulses.length > 0) return "with paused pulses";
  if (run.gated || run.gated_pulses.length > 0) return "with gated pulses";
  return vetoedEventsOf(run) > 0 ? "with vetoed pulses" : undefined;
}

export function RunBar({ session }: { session: Session }) {
  const run = session.state.value?.run ?? null;
  const recent = session.lastSecond();
  const beam = recent && beamCurrent(recent);
  const frame = session.runFrame.value;
  const events = frame && frame.run === run?.id ? frame.run_events : run?.exposure.events;
  const charge = run?.exposure.charge_uah ?? 0;
  const lagging = list(namesIn(recent ?? [], (slot) => slot.lagging));
  return (
    <section class="run-bar" aria-label="Run">
      <div class="title">
        {session.state.value && <RunTitle session={session} run={run} />}
        <EarlierRuns session={session} run={run} />
        {lagging && (
          <span class="warn" role="status">
            {" "}
            The geometry lags {lagging}, so histograms that depend on that are not counting.
          </span>
        )}
      </div>
      {run && (
        <>
          <Figure label="Run time">{duration(run.exposure.seconds)}</Figure>
          <Figure label="Run events" unit={includedIn(run)}>
            {exact(events ?? 0)}
          </Figure>
          <Figure label="Run charge" unit="µAh">
            {charge < 1000 ? charge.toPrecision(4) : measured(charge)}
          </Figure>
        </>
      )}
      <Figure label="Count rate" unit="events/s">
        {recent ? steady(overall(recent, eventRate)) : "–"}
      </Figure>
      <Figure label="Beam" unit="µA">
        {beam === null ? "–" : beam.toFixed(1)}
      </Figure>
      <RunControl session={session} run={run?.state === "stopping" ? null : run} />
    </section>
  );
}

import { useState } from "preact/hooks";
import type { Run } from "../api/types";
import { duration, exact, list, measured, steady } from "../model/format";
import { namesIn } from "../model/history";
import { eventRate, overall, perCountingSecond } from "../model/series";
import type { Session } from "../model/session";
import { stateOf } from "../model/shortfalls";
import { Dialog, Figure, NEEDS_STEER } from "../parts/controls";
import { StartDialog } from "./start-dialog";

const SECONDS_PER_HOUR = 3600;

/** How near a run is to the first of its presets that will stop it. */
function progressOf({ preset, exposure }: Run): { part: number; goal: string } | undefined {
  const { seconds = 0, charge_uah = 0, monitor, relative_error } = preset;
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

function RunTitle({ session, run }: { session: Session; run: Run | null }) {
  if (!run) return <h1 class="muted">No run in progress</h1>;
  const stopping = run.state === "stopping";
  const progress = stopping ? undefined : progressOf(run);
  const open = stopping ? session.openWindows().filter((slot) => slot.run === run.id) : [];
  const missing = list(namesIn(open, (slot) => slot.missing));
  return (
    <>
      <h1>
        Run {run.id} <bdi title={run.title}>{run.title}</bdi>
      </h1>
      <span class={missing ? "warn" : "muted"}>
        {stateOf(run)}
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
      {typeof asking === "number" && (
        <Dialog
          title={`Stop run ${asking}?`}
          action="Stop"
          onSubmit={() => session.command({ command: "stop_run", run: asking }, "The run stops")}
          onClose={close}
        >
          <p>It stops for everyone, at the next possible pulse, and cannot be resumed.</p>
        </Dialog>
      )}
    </>
  );
}

export function RunBar({ session }: { session: Session }) {
  const run = session.state.value?.run ?? null;
  const recent = session.lastSecond();
  const beam = recent ? perCountingSecond(recent, (slot) => slot.charge_uah) : null;
  const frame = session.runFrame.value;
  const events = frame && frame.run === run?.id ? frame.run_events : run?.exposure.events;
  const lagging = list(namesIn(recent ?? [], (slot) => slot.lagging));
  return (
    <section class="run-bar" aria-label="Run">
      <div class="title">
        {session.state.value && <RunTitle session={session} run={run} />}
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
          <Figure label="Run events">{exact(events ?? 0)}</Figure>
          <Figure label="Run charge" unit="µAh">
            {run.exposure.charge_uah.toPrecision(4)}
          </Figure>
        </>
      )}
      <Figure label="Count rate" unit="events/s">
        {recent ? steady(overall(recent, eventRate)) : "–"}
      </Figure>
      <Figure label="Beam" unit="µA">
        {beam === null ? "–" : (beam * SECONDS_PER_HOUR).toFixed(1)}
      </Figure>
      <RunControl session={session} run={run?.state === "stopping" ? null : run} />
    </section>
  );
}

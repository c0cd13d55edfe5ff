// What a run's record says that its counts lack, in sentences.

import type { Run, SensorGap, SourceTally } from "../api/types";
import { calendar, exact, list, plural } from "./format";

const UNCOUNTED: [Exclude<keyof SourceTally, "beam_doubt">, string, string?][] = [
  ["unknown", "with unknown pixel ids"],
  ["undeclared", "of undeclared pulses"],
  ["not_live", "of pulses with a loss"],
  ["out_of_band", "outside the choppers' band", "Counted with no time of flight"],
  ["late", "that came late", "Counted apart"],
  ["left_out", "that were never sent"],
];

function rangesOf(gaps: Pick<SensorGap, "first_pulse" | "last_pulse">[]): string {
  return list(gaps.map(({ first_pulse, last_pulse }) => `${first_pulse}–${last_pulse}`));
}

/** Sensors with the same gaps share a sentence. */
function ofSensors(gaps: SensorGap[], what: string): string[] {
  const byPulses = new Map<string, string[]>();
  for (const sensor of new Set(gaps.map((gap) => gap.sensor))) {
    const pulses = rangesOf(gaps.filter((gap) => gap.sensor === sensor));
    byPulses.set(pulses, [...(byPulses.get(pulses) ?? []), sensor]);
  }
  return [...byPulses].map(([pulses, names]) => `${list(names)} ${what} in pulses ${pulses}.`);
}

export function shortfallsOf(run: Run): string[] {
  const { sources, gaps, lost, presumed, omissions, exposure } = run;
  const sentences = lost.map(
    ({ source, first_pulse, last_pulse }) =>
      `Saved data of ${source} is lost in pulses ${first_pulse}–${last_pulse}.`,
  );
  const byPulses = new Map<number, string[]>();
  for (const [name, { pulses }] of Object.entries(sources)) {
    if (pulses < exposure.pulses) byPulses.set(pulses, [...(byPulses.get(pulses) ?? []), name]);
  }
  for (const [pulses, names] of byPulses) {
    const were = names.length === 1 ? "was" : "were";
    const part = `${exact(pulses)} of ${plural(exposure.pulses, "pulse")}`;
    sentences.push(`${list(names)} ${were} live for ${part}.`);
  }
  for (const { source, first_pulse, last_pulse } of presumed) {
    sentences.push(
      `${source} is only presumed live for pulses ${first_pulse}–${last_pulse}: it restarted without saying whether it resumes.`,
    );
  }
  for (const source of new Set(gaps.map((gap) => gap.source))) {
    if (Object.hasOwn(sources, source)) continue;
    const pulses = rangesOf(gaps.filter((gap) => gap.source === source));
    sentences.push(
      source === "timing"
        ? `Timing did not declare pulses ${pulses}.`
        : `Nobody watched the sensors of ${source} in pulses ${pulses}.`,
    );
  }
  sentences.push(...ofSensors(run.sensor_gaps ?? [], "had no value"));
  sentences.push(...ofSensors(run.sensor_doubts ?? [], "may already have had a later value"));
  for (const [sensor, { unguarded, unguarded_pulses }] of Object.entries(run.gates)) {
    if (unguarded_pulses === 0) continue;
    sentences.push(
      `${plural(unguarded_pulses, "pulse")} counted while ${sensor} was not known to be in range: ${rangesOf(unguarded)}.`,
    );
  }
  if (exposure.doubtful_pulses) {
    sentences.push(
      `The band lagged its motor near a veto or a gap, so images and counts may be off in ${plural(exposure.doubtful_pulses, "pulse")}. Reducing the run again is exact.`,
    );
  }
  for (const [kind, words, fate = "Not binned"] of UNCOUNTED) {
    const names = Object.keys(sources).filter((name) => sources[name]?.[kind]);
    const events = names.reduce((sum, name) => sum + (sources[name]?.[kind] ?? 0), 0);
    if (events > 0)
      sentences.push(`${fate}: ${plural(events, "event")} ${words} (${list(names)}).`);
  }
  for (const { source, count, latest } of omissions) {
    sentences.push(
      `${source} left input out ${count === 1 ? "once" : `${exact(count)} times`}: ${latest}`,
    );
  }
  return sentences;
}

export function stateOf({ state, cancelled, queued, paused, gated }: Run): string {
  if (cancelled) return "cancelled";
  if (queued || paused) return queued ? "queued" : "paused";
  return gated && state === "running" ? "gate shut" : state;
}

/** The events of its vetoed pulses, among which are the paused and the gated ones. */
export function vetoedEventsOf({ sources }: Run): number {
  return Object.values(sources).reduce((sum, { vetoed }) => sum + vetoed, 0);
}

/** When it was paused or gated, and what that means for its figures. */
export function holdsOf(run: Run): string[] {
  const { paused_pulses: paused, gated_pulses: gated } = run;
  if (paused.length + gated.length === 0) return [];
  return [
    ...(paused.length > 0 ? [`It was paused in pulses ${rangesOf(paused)}.`] : []),
    ...(gated.length > 0 ? [`Its gate was shut in pulses ${rangesOf(gated)}.`] : []),
    `Its events include ${exact(vetoedEventsOf(run))} of pulses that its counts and charge leave out.`,
  ];
}

export function deletionOf({ deleted }: Run): string[] {
  if (!deleted) return [];
  return [`Its raw events were deleted by ${deleted.by} on ${calendar(deleted.time_ns / 1e9)}.`];
}

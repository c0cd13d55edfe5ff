// Which runs and pulses some numbers are of, in words and in a file's name.

import type { Picture } from "../api/decode";
import type { Extent } from "../api/types";
import { exact, measured } from "./format";
import type { Slot } from "./history";
import { describeCuts, hasGaps, monitorOf, MOST_BEAM_DOUBT } from "./physics";

const PART_WORDS = { on_time: [], late: ["only late"], all: ["with late"] };

export function extentOf(slots: Slot[]): Extent {
  const runs = slots.flatMap(({ run }) => run ?? []);
  const [first_run = null, last_run = null] = [runs[0], runs.at(-1)];
  return {
    run: runs.length === slots.length && first_run === last_run ? first_run : null,
    first_run,
    last_run,
    first_pulse: slots[0]?.first ?? null,
    last_pulse: slots.at(-1)?.last ?? null,
    era: slots[0]?.era ?? null,
    last_era: slots.at(-1)?.era ?? null,
    complete: slots.every(({ standing }) => standing !== "partial"),
  };
}

/** The same words as the gateway gives a CSV file. */
export function fileWords(extent: Extent): string {
  const { run, first_run, last_run, first_pulse, last_pulse, complete } = extent;
  const several = first_run === last_run ? "" : `runs-${first_run}-${last_run}-`;
  return [
    run === null ? several : `run-${run}-`,
    first_pulse === null ? "no-pulses" : `pulses-${first_pulse}-${last_pulse}`,
    ...PART_WORDS[extent.part ?? "on_time"].map((words) => `-${words.replace(" ", "-")}`),
    complete ? "" : "-partial",
  ].join("");
}

function runsOf({ run, first_run, last_run, runs, runs_to_come }: Extent): string[] {
  if (runs && runs_to_come) return [`${runs.length} of ${runs.length + runs_to_come} runs so far`];
  if (runs && runs.length > 1) return [`${runs.length} runs from ${first_run} to ${last_run}`];
  if (run !== null) return [`Run ${run}`];
  if (first_run === null) return [];
  return [first_run === last_run ? `Partly in run ${first_run}` : `Runs ${first_run}–${last_run}`];
}

export function describeExtent(extent: Extent, figures: string[] = []): string {
  const { first_pulse, last_pulse, era, last_era, complete } = extent;
  if (first_pulse === null) return "No pulses yet";
  const eras = era === last_era ? "" : ` of eras ${era}–${last_era}`;
  const pulses = `pulses ${first_pulse}–${last_pulse}${eras}`;
  return [...runsOf(extent), ...figures, pulses, ...(complete ? [] : ["partial"])].join(" · ");
}

function caveatsOf(picture: Picture, per?: string): string[] {
  const { exposure, divisors, tiles } = picture;
  const gaps = tiles.some(({ bank }) => hasGaps(picture, bank));
  const { first_description: first, last_description: last } = exposure;
  const key = monitorOf(per) === undefined ? "beam_doubt" : "monitor_doubt";
  // A bank keeps its rate though another source's doubt is too great for one.
  const own = divisors ? [divisors.summed, ...Object.values(divisors.banks)] : [];
  const doubts = (divisors?.slices ?? [exposure, ...own]).flatMap((one) => one?.[key] ?? 0);
  const doubt = doubts.reduce(
    (most, one) => (one > MOST_BEAM_DOUBT ? most : Math.max(most, one)),
    0,
  );
  return [
    ...(doubt >= 0.0005 ? [`rates ±${(100 * doubt).toFixed(1)}%`] : []),
    ...(gaps ? ["with gaps"] : []),
    ...(first === last ? [] : [`spans descriptions ${first}–${last}`]),
  ];
}

/** A picture that is laid over another has no caption, so its label has the caveats. */
export function caveatsOver(shown: Picture, picture: Picture, per?: string): string[] {
  return [
    ...caveatsOf(picture, per),
    ...(picture.histogram.makeup === shown.histogram.makeup ? [] : ["of another makeup"]),
    ...(picture.complete ? [] : ["partial"]),
  ];
}

export function withCaveats(name: string, caveats: string[]): string {
  return caveats.length > 0 ? `${name} (${caveats.join(", ")})` : name;
}

/** Exactly what a picture adds up. */
export function coverage(picture: Picture, per?: string): string {
  const { exposure, total } = picture;
  return describeExtent(picture, [
    ...PART_WORDS[picture.part ?? "on_time"].map((words) => `${words} events`),
    `${exact(total)} counts`,
    ...describeCuts(picture.histogram),
    `${measured(exposure.seconds)} s`,
    `${measured(exposure.charge_uah)} µAh`,
    ...caveatsOf(picture, per),
  ]);
}

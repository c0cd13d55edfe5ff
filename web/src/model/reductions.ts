// What sets a reduction apart from its run's own histograms, in words.

import type { Exposure, OpenRange, Reduction } from "../api/types";
import { plural } from "./format";

export function describeOptions({
  masked_ids,
  veto_mask,
  parts,
  seconds,
  sensors = {},
}: Reduction["options"]) {
  const within = ([low, high]: OpenRange) =>
    `${low === null ? "" : ` from ${low}`}${high === null ? "" : ` to ${high}`}`;
  return [
    masked_ids === undefined ? [] : `${plural(masked_ids, "id")} masked`,
    veto_mask === undefined ? [] : `veto bits 0x${veto_mask.toString(16)}`,
    parts ?? [],
    seconds ? `seconds${within(seconds)}` : [],
    Object.entries(sensors).map(([name, range]) => name + within(range)),
  ]
    .flat()
    .join(", ");
}

/** For a plot of it, given the exposure that it has. Nothing if it counts what the run did. */
export function noteOn({ name, options }: Reduction, { good_pulses }: Exposure): string | null {
  const changes = describeOptions(options);
  if (!changes) return null;
  return `${name} is reduced with: ${changes}.${good_pulses === 0 ? " No pulse passed that." : ""}`;
}

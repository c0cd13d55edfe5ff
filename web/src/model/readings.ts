// What a frame says of each sensor at the end of its window.

import type { Frame, Placed, SensorGap } from "../api/types";

/** A value that is younger than this many seconds is shown without its age. */
const FRESH_SECONDS = 10;

export interface SensorState {
  value: number | null;
  text?: string;
  /** What is not known of the value, or why there is none. */
  doubt?: string;
  /** In seconds, unless it is known to be fresh. */
  age?: number | "unknown";
}

function doubtOf({ placement, earliest_pulse: first, latest_pulse: last }: Placed): string {
  if (typeof first === "number" && typeof last === "number")
    return `${placement}: read in pulses ${first}–${last}`;
  if (typeof first === "number") return `${placement}: read in pulse ${first} or later`;
  if (typeof last === "number") return `${placement}: read by pulse ${last}`;
  return `${placement}: nobody knows when it was read`;
}

export function stateIn(frame: Frame, name: string): SensorState {
  const reading = frame.readings.findLast((candidate) => candidate.name === name);
  if (reading?.other_sensor)
    return { value: null, doubt: "the last reading may be of another sensor or unit" };
  if (reading?.placement === "unplaced") return { value: null, doubt: doubtOf(reading) };
  const atEnd = (one: SensorGap) => one.sensor === name && one.last_pulse === frame.last_pulse;
  if (frame.sensor_gaps?.some(atEnd))
    return { value: null, doubt: "not valid, stale or not watched" };
  const value = reading ? reading.value : frame.in_force[name];
  const from = frame.in_force_from?.[name];
  const placed = reading ?? from;
  if (typeof value !== "number" && placed?.text === undefined) return { value: null };
  const doubt = [
    placed?.alarm && `${placed.alarm} alarm`,
    placed?.placement && doubtOf(placed),
    frame.sensor_doubts?.some(atEnd) && "may have been read again",
  ]
    .filter(Boolean)
    .join(", ");
  // Only a reading whose pulse is exact is sure to have been taken in the window that lists it.
  const age = (reading ? (reading.placement ? null : 0) : from?.age_s) ?? "unknown";
  return {
    value: value ?? null,
    ...(placed?.text !== undefined && { text: placed.text }),
    ...(doubt && { doubt }),
    ...((age === "unknown" || age >= FRESH_SECONDS) && { age }),
  };
}

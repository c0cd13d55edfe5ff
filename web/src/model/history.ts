import type { Frame, Pulse, Sensor } from "../api/types";

/** Half an hour at ten windows a second. The oldest are forgotten. */
export const HISTORY_WINDOWS = 18_000;

export type Standing = "complete" | "partial" | "corrected";

/** What the page remembers of a window, from its newest frame. */
export interface Slot {
  seq: number;
  run: number | null;
  era: number;
  first: Pulse;
  last: Pulse;
  /** In seconds since 1970, or null while the timing system is late. */
  time: number | null;
  standing: Standing;
  /** What is missing, or what was until the window was corrected. */
  missing: readonly string[];
  incompleteSources: readonly string[];
  /** The sources that were not live for all of its pulses. */
  absent: readonly string[];
  events: number;
  seconds: number;
  charge_uah: number;
  monitors: Record<string, number>;
  /** Each sensor's value at the end of the window, in the order of the description. */
  sensors: (number | null)[];
}

const NOTHING: readonly string[] = [];

/** The recent windows in order of pulse. Frames may be added in any order, and more than once. */
export class History {
  readonly slots: Slot[] = [];

  constructor(private sensors: readonly Sensor[]) {}

  /** A sensor that is new, or has a new unit, has no value in the windows so far. */
  setSensors(sensors: readonly Sensor[]): void {
    const places = sensors.map(({ name, unit }) =>
      this.sensors.findIndex((old) => old.name === name && old.unit === unit),
    );
    this.sensors = sensors;
    for (const slot of this.slots) slot.sensors = places.map((at) => slot.sensors[at] ?? null);
  }

  /** For when the frames that would correct them have been missed. */
  forgetPartial(): void {
    const final = this.slots.filter(({ standing }) => standing !== "partial");
    this.slots.splice(0, this.slots.length, ...final);
  }

  add(frame: Frame): void {
    const index = this.position(frame);
    const found = this.slots[index];
    const known = found?.first === frame.first_pulse && found.era === frame.era ? found : undefined;
    if (known && known.seq >= frame.seq) {
      if (known.missing.length === 0 && known.standing === "corrected") {
        known.missing = frame.missing;
        known.incompleteSources = frame.incomplete_sources;
      }
      return;
    }
    this.slots.splice(index, known ? 1 : 0, this.toSlot(frame, known));
    if (frame.time_ns !== null) this.forgetGuessesBefore(index);
    if (this.slots.length > HISTORY_WINDOWS) this.slots.shift();
  }

  /** The index of the first slot that begins at or after the frame's window. */
  private position({ era, first_pulse }: Frame): number {
    let low = 0;
    let high = this.slots.length;
    while (low < high) {
      const middle = (low + high) >> 1;
      const slot = this.slots[middle];
      if (slot && (slot.era - era || slot.first - first_pulse) < 0) low = middle + 1;
      else high = middle;
    }
    return low;
  }

  /** While timing is late, windows are guesses. Those that it then skips will never complete. */
  private forgetGuessesBefore(index: number): void {
    let first = index;
    while (this.slots[first - 1]?.time === null) first--;
    this.slots.splice(first, index - first);
  }

  private toSlot(frame: Frame, known: Slot | undefined): Slot {
    const whole = frame.correction || known ? "corrected" : "complete";
    const sensors = this.sensors.map(({ name }) => {
      const reading = frame.readings.findLast((candidate) => candidate.name === name);
      const value = reading ? reading.value : frame.in_force[name];
      return typeof value === "number" ? value : null;
    });
    return {
      seq: frame.seq,
      run: frame.run,
      era: frame.era,
      first: frame.first_pulse,
      last: frame.last_pulse,
      time: frame.time_ns === null ? null : frame.time_ns / 1e9,
      standing: frame.complete ? whole : "partial",
      missing: frame.complete ? (known?.missing ?? NOTHING) : frame.missing,
      incompleteSources: frame.complete
        ? (known?.incompleteSources ?? NOTHING)
        : frame.incomplete_sources,
      absent: frame.absent.length > 0 ? frame.absent : NOTHING,
      events: frame.events,
      seconds: frame.seconds,
      charge_uah: frame.charge_uah,
      monitors: frame.monitors,
      sensors,
    };
  }
}

/** The distinct names that `pick` finds in the slots, sorted. */
export function namesIn(slots: Slot[], pick: (slot: Slot) => readonly string[]): string[] {
  return [...new Set(slots.flatMap(pick))].sort();
}

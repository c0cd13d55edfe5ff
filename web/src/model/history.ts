import type { Description, Frame, Pulse } from "../api/types";
import { stateIn, type SensorState } from "./readings";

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
  /** In seconds since 1970, or null if it has no pulses. */
  time: number | null;
  /** Where it lies in a plot against time, which a window with readings has even without pulses. */
  plotted: number | null;
  /** Whether its pulses are only a guess, made while the timing system was late. */
  provisional: boolean;
  standing: Standing;
  /** What is missing, or what was until the window was corrected. */
  missing: readonly string[];
  incompleteSources: readonly string[];
  /** The sources that were not live for all of its pulses. */
  absent: readonly string[];
  /** The motors that were not where its geometry has them. */
  lagging: readonly string[];
  events: number;
  seconds: number;
  /** Without pauses and shut gates. Counts and charge are of this time, and `events` of all. */
  countingSeconds: number;
  charge_uah: number;
  /** The charge of all its pulses, if the gateway gave it. */
  beam_uah?: number;
  beamDoubt?: number;
  monitorDoubt?: number;
  monitors: Record<string, number>;
  /** Each sensor's value at the end of the window, in the order of the description. */
  sensors: (number | null)[];
  /** By name, the states of those that have a doubt or an age. */
  remarks?: Map<string, SensorState> | undefined;
}

const NOTHING: readonly string[] = [];

type Sensors = Pick<Description, "sensors" | "description_version" | "pulse_hz">;

/** The recent windows in order of pulse. Frames may be added in any order, and more than once. */
export class History {
  readonly slots: Slot[] = [];

  /** The frames of a description that is not known yet. Their readings wait for it. */
  private readonly ahead = new WeakMap<Slot, Frame>();

  constructor(private described: Sensors) {}

  /** A sensor that is new, or has a new unit, has no value in the windows from before. */
  redescribe(described: Sensors): void {
    const places = described.sensors.map(({ name, unit }) =>
      this.described.sensors.findIndex((old) => old.name === name && old.unit === unit),
    );
    this.described = described;
    for (const slot of this.slots) {
      const frame = this.ahead.get(slot);
      if (frame) Object.assign(slot, this.sensorsIn(frame));
      else slot.sensors = places.map((at) => slot.sensors[at] ?? null);
      if (frame && !this.isAhead(frame)) this.ahead.delete(slot);
    }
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
    const slot = this.toSlot(frame, known);
    slot.plotted ??= this.timeWithoutBeam(frame, index);
    if (this.isAhead(frame)) this.ahead.set(slot, frame);
    this.slots.splice(index, known ? 1 : 0, slot);
    if (!frame.provisional) this.forgetGuessesBefore(index);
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
    while (this.slots[first - 1]?.provisional) first--;
    this.slots.splice(first, index - first);
  }

  /** The IDs keep to the timing system's clock, but may jump. `close_ns` is by ingest's. */
  private timeWithoutBeam(frame: Frame, index: number): number | null {
    if (frame.readings.length === 0 || frame.close_ns === null) return null;
    const closed = frame.close_ns / 1e9;
    const before = this.slots.findLast((slot, at) => at < index && slot.plotted !== null);
    if (before?.era !== frame.era || before.plotted === null) return closed;
    const seconds = (frame.first_pulse - before.first) / this.described.pulse_hz;
    return Math.min(closed, before.plotted + seconds);
  }

  private isAhead(frame: Frame): boolean {
    return frame.description_version > this.described.description_version;
  }

  private sensorsIn(frame: Frame): Pick<Slot, "sensors" | "remarks"> {
    let remarks: Map<string, SensorState> | undefined;
    const sensors = this.described.sensors.map(({ name, since }) => {
      const earlier = since && (frame.era - since.era || frame.first_pulse - since.pulse) < 0;
      if (earlier || this.isAhead(frame)) return null;
      const state = stateIn(frame, name);
      if (state.doubt ?? state.age ?? state.text) (remarks ??= new Map()).set(name, state);
      return state.value;
    });
    return { sensors, remarks };
  }

  private toSlot(frame: Frame, known: Slot | undefined): Slot {
    const whole = frame.correction || known ? "corrected" : "complete";
    const time = frame.time_ns === null ? null : frame.time_ns / 1e9;
    return {
      seq: frame.seq,
      run: frame.run,
      era: frame.era,
      first: frame.first_pulse,
      last: frame.last_pulse,
      time,
      plotted: time,
      provisional: frame.provisional,
      standing: frame.complete ? whole : "partial",
      missing: frame.complete ? (known?.missing ?? NOTHING) : frame.missing,
      incompleteSources: frame.complete
        ? (known?.incompleteSources ?? NOTHING)
        : frame.incomplete_sources,
      absent: frame.absent.length > 0 ? frame.absent : NOTHING,
      lagging: frame.lagging?.length ? frame.lagging : NOTHING,
      events: frame.events,
      seconds: frame.seconds,
      countingSeconds: frame.counting_seconds,
      charge_uah: frame.charge_uah,
      beam_uah: frame.beam_uah,
      beamDoubt: frame.beam_doubt ?? 0,
      monitorDoubt: frame.monitor_doubt ?? 0,
      monitors: frame.monitors,
      ...this.sensorsIn(frame),
    };
  }
}

/** Those that end within a second of the last. Pulse IDs go on while the beam is off. */
export function lastSecondOf(slots: Slot[], pulseHz: number): Slot[] {
  const newest = slots.at(-1);
  return slots.filter(({ era, last }) => era === newest?.era && newest.last - last < pulseHz);
}

/** What is not known of the window's sensors, in words. */
export function doubtsIn({ remarks }: Slot): string {
  return [...(remarks ?? [])]
    .flatMap(([name, { doubt }]) => (doubt ? `${name} (${doubt})` : []))
    .join(", ");
}

/** The distinct names that `pick` finds in the slots, sorted. */
export function namesIn(slots: Slot[], pick: (slot: Slot) => readonly string[]): string[] {
  return [...new Set(slots.flatMap(pick))].sort();
}

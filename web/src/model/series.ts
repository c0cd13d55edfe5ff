// Turns windows into the points of the plots against time and against a sensor.

import type { Slot } from "./history";
import type { Curve } from "./physics";

const TIME_POINTS = 600;
const SENSOR_POINTS = 60;

/** A window's part in a ratio, or null if it has none. `over` may be off by the fraction `doubt`. */
export type Measure = (slot: Slot) => { amount: number; over: number; doubt?: number } | null;

export function errorOfRatio(amount: number, over: number, doubt = 0): number {
  return Math.hypot(Math.sqrt(Math.abs(amount)), amount * doubt) / over;
}

/** Sums each group's amounts and divides them by its summed exposure. */
function ratios(groups: Slot[][], x: number[], measure: Measure): Curve {
  const curve: Curve = { x, y: [], errors: [] };
  for (const group of groups) {
    let amount = 0;
    let over = 0;
    let doubted = 0;
    for (const slot of group) {
      const part = measure(slot);
      amount += part?.amount ?? 0;
      over += part?.over ?? 0;
      doubted += (part?.over ?? 0) * (part?.doubt ?? 0);
    }
    curve.y.push(over > 0 ? amount / over : null);
    curve.errors.push(over > 0 ? errorOfRatio(amount, over, doubted / over) : 0);
  }
  return curve;
}

/** Windows in groups that share one point of a plot. */
export class Grouping {
  private readonly groups: Slot[][] = [];
  private readonly x: number[] = [];

  /** The last `seconds` before the newest window, which is at the right end of `range`. */
  static byTime(slots: Slot[], seconds: number): Grouping {
    const end = slots.findLast((slot) => slot.plotted !== null)?.plotted ?? Date.now() / 1000;
    const grouping = new Grouping([end - seconds, end]);
    const step = seconds / TIME_POINTS;
    let previous = -Infinity;
    let previousEnd = Infinity;
    for (const slot of slots) {
      if (slot.plotted === null || slot.plotted < end - seconds || slot.plotted > end) continue;
      const point = Math.floor(slot.plotted / step);
      if (point > previous) {
        // An empty group breaks the line where the instrument was idle.
        if (slot.plotted - previousEnd > Math.max(step, slot.seconds, 1))
          grouping.open(previousEnd);
        grouping.open(slot.plotted);
        previous = point;
      }
      grouping.groups.at(-1)?.push(slot);
      previousEnd = slot.plotted + slot.seconds;
    }
    return grouping;
  }

  /** Equal intervals of a sensor's values. A point lies at the mean value of its windows. */
  static bySensor(slots: Slot[], sensor: number): Grouping {
    const known = slots.filter((slot) => typeof slot.sensors[sensor] === "number");
    const value = (slot: Slot) => slot.sensors[sensor] ?? 0;
    const low = known.reduce((least, slot) => Math.min(least, value(slot)), Infinity);
    const high = known.reduce((most, slot) => Math.max(most, value(slot)), -Infinity);
    const step = (high - low) / SENSOR_POINTS || Math.abs(low) / 100 || 1;
    const intervals = Array.from({ length: SENSOR_POINTS + 1 }, (): Slot[] => []);
    for (const slot of known) intervals[Math.round((value(slot) - low) / step)]?.push(slot);
    const grouping = new Grouping(known.length > 0 ? [low - step, high + step] : [0, 1]);
    for (const group of intervals.filter((interval) => interval.length > 0)) {
      grouping.x.push(group.reduce((sum, slot) => sum + value(slot), 0) / group.length);
      grouping.groups.push(group);
    }
    return grouping;
  }

  private constructor(readonly range: [number, number]) {}

  /** Its windows, in order of pulse. */
  get slots(): Slot[] {
    return this.groups.flat().sort((a, b) => a.era - b.era || a.first - b.first);
  }

  curve(measure: Measure): Curve {
    return ratios(this.groups, this.x, measure);
  }

  private open(x: number): void {
    this.x.push(x);
    this.groups.push([]);
  }
}

export const eventRate: Measure = (slot) => ({ amount: slot.events, over: slot.seconds });

export function sensorMean(sensor: number): Measure {
  return (slot) => {
    const value = slot.sensors[sensor];
    return typeof value === "number" ? { amount: value, over: 1 } : null;
  };
}

/** Of what adds up only while the run counts. Null if it was paused or gated throughout. */
export function perCountingSecond(slots: Slot[], amountOf: (slot: Slot) => number): number | null {
  const counted = slots.some((slot) => slot.countingSeconds > 0);
  if (!counted && slots.some((slot) => slot.seconds > 0)) return null;
  return overall(slots, (slot) => ({ amount: amountOf(slot), over: slot.countingSeconds }));
}

/** One ratio over all the slots, or 0. */
export function overall(slots: Slot[], measure: Measure): number {
  return ratios([slots], [0], measure).y[0] ?? 0;
}

const SECONDS_PER_HOUR = 3600;

/** In µA, whether or not its pulses count. Null if that is not known. */
export function beamCurrent(slots: Slot[]): number | null {
  if (slots.some((slot) => slot.beam_uah === undefined)) return null;
  return (
    SECONDS_PER_HOUR *
    overall(slots, (slot) => ({ amount: slot.beam_uah ?? 0, over: slot.seconds }))
  );
}

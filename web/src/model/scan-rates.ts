// The value of each point of a scan.

import type { Bank, Description, Run } from "../api/types";
import type { ScanPoint } from "./scan";

export interface Signal {
  value: number | null;
  /** That of counting. */
  error: number;
  /** The error bar, which also has the doubt of the beam. */
  bar: number;
}

export const countsOf = ({ exposure }: Run): Signal => ({
  value: exposure.counts,
  error: Math.sqrt(exposure.counts),
  bar: Math.sqrt(exposure.counts),
});

function banksOf({ makeup }: Run, description: Description): Bank[] {
  return (description.earlier_makeups[makeup] ?? description).banks;
}

/** Whether the runs counted different banks, so that they cannot be compared. */
export function mixesBanks(runs: Run[], description: Description): boolean {
  const names = (run: Run) => banksOf(run, description).map(({ name }) => name);
  return new Set(runs.map((run) => JSON.stringify(names(run).sort()))).size > 1;
}

/** The different masks that the runs had, in order. */
export function masksOf(runs: ScanPoint[]): string[] {
  return [...new Set(runs.flatMap(({ rates }) => rates.mask ?? []))];
}

/** How many late events its counts leave out. Null if that is not known. */
export function lateEventsOf({ late, sources }: Run): number | null {
  return late === null ? null : Object.values(sources).reduce((sum, one) => sum + one.late, 0);
}

/** Gives the most good pulses of a run that one of the scan's detectors was not live for. */
export function missedPulses(runs: Run[]): (run: Run) => number {
  const isUsed = (name: string) => runs.some(({ sources }) => sources[name]?.good_pulses);
  return ({ exposure: { good_pulses, monitors }, sources }) => {
    const used = Object.entries(sources).filter(
      ([name]) => !Object.hasOwn(monitors, name) && isUsed(name),
    );
    return good_pulses - Math.min(good_pulses, ...used.map(([, own]) => own.good_pulses));
  };
}

/** Adds the detectors' rates. One that had no charge in any run is left out. */
export function countsPerCharge(runs: Run[], description: Description): (run: ScanPoint) => Signal {
  const banks = mixesBanks(runs, description)
    ? []
    : runs.flatMap((run) => banksOf(run, description));
  const used = [...new Set(banks.map(({ source }) => source))].filter((name) =>
    runs.some((run) => run.sources[name]?.charge_uah),
  );
  return (run) => {
    let [value, variance] = [0, 0];
    for (const name of used) {
      const { per_uah = null, error = null } = run.rates.sources[name] ?? {};
      if (per_uah === null || error === null) return { value: null, error: 0, bar: 0 };
      value += per_uah;
      variance += error ** 2;
    }
    return {
      value: used.length > 0 ? value : null,
      error: Math.sqrt(variance),
      bar: Math.hypot(Math.sqrt(variance), value * (run.exposure.beam_doubt ?? 0)),
    };
  };
}

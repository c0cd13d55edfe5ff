// The value of each point of a scan.

import type { Bank, Description, Run } from "../api/types";
import { MOST_BEAM_DOUBT } from "./physics";
import type { ScanPoint } from "./scan";

export interface Signal {
  value: number | null;
  error: number;
}

export const countsOf = ({ exposure }: Run): Signal => ({
  value: exposure.counts,
  error: Math.sqrt(exposure.counts),
});

function banksOf({ makeup }: Run, description: Description): Bank[] {
  return (description.earlier_makeups[makeup] ?? description).banks;
}

/** Whether the runs counted different banks, so that they cannot be compared. */
export function mixesBanks(runs: Run[], description: Description): boolean {
  const names = (run: Run) => banksOf(run, description).map(({ name }) => name);
  return new Set(runs.map((run) => JSON.stringify(names(run).sort()))).size > 1;
}

/** Each detector is divided by its own charge. One that had none in any run is left out. */
export function countsPerCharge(runs: Run[], description: Description): (run: ScanPoint) => Signal {
  const banks = mixesBanks(runs, description)
    ? []
    : runs.flatMap((run) => banksOf(run, description));
  const used = [...new Set(banks.map(({ source }) => source))].filter((name) =>
    runs.some((run) => run.sources[name]?.charge_uah),
  );
  return (run) => {
    if (run.oneMask === false) return { value: null, error: 0 };
    let [value, variance] = [0, 0];
    for (const name of used) {
      const { counts = 0, charge_uah = 0, beam_doubt = 0 } = run.sources[name] ?? {};
      if (charge_uah === 0 || beam_doubt > MOST_BEAM_DOUBT) return { value: null, error: 0 };
      value += counts / charge_uah;
      variance += counts / charge_uah ** 2;
    }
    return {
      value: used.length > 0 ? value : null,
      error: Math.hypot(Math.sqrt(variance), value * (run.exposure.beam_doubt ?? 0)),
    };
  };
}

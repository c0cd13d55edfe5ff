# A curve of a run from before a change of banks crashed the gateways

Three independent tests of growing an instrument, by models, each found this. After a bank was retired, a curve of an earlier run by a monitor killed each gateway that was asked. By charge it had errors of infinity, or another bank's doubt.

The curve took its divisors from the run's own banks, but their doubts and their layout from the present ones, and so read past the end of a list. All three now go by the run's makeup.

Two more places forgot that runs have banks of their own:

- With `angle`, a reference that had counted other banks was not refused, and a beam over itself read 2.
- The page's scan took its detectors from the present description. So it lost a retired bank's counts, and plotted runs with different banks side by side. It now goes by each run's makeup, and gives no rates if they differ.

Tests: `test_a_runs_curve_stays_the_same_when_a_bank_is_retired`, `test_keys_by_source_follow_a_change_and_curves_do_not_mix_banks` and `scan-rates.test.ts`.

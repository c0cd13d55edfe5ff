# A sum of banks was normalised though one was away throughout

Filed as `runs/absent-bank-sum-normalised`.

**Found by** Independent test of runs and settings, by a model.

**How it showed** With one of two banks signed off for a whole run, the summed spectrum had 100 counts a µAh
for 200, and no refusal.

**Cause** `common_amount` passed over sources with no charge, on purpose: they add no counts. But the result
is then another quantity than in the run before, under the same name.

**Fix** No charge is a different charge. The sum is refused by name, and an export gives it no charge, as when
the bank was live for one pulse.

**Cost** An instrument with a bank that is never connected needs groups for each bank to normalise.

**Test** `Divisors.ASumOverBanksOfWhichOneWasAwayThroughoutIsRefused`. It replaces half of a test that
required the old behaviour.

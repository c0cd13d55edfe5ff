# A sliced run just after a bank's retirement had no rate

**Found by.** It was a lead from an independent test, by a model.

**How it showed.** Under a band, in a steady beam, the run after the reload had a doubt of 0.05, and its first slice had no rate.

**Cause.** One hash covers the flight paths of all banks and monitors. Retiring or adding one changed it, and so passed for a move of the others.

**Fix.** A change of the description leaves a wake only if it changes the band, or a flight to something that is there both before and after.

**Test.** `test_a_steady_run_has_its_rates_just_after_a_bank_is_retired`.

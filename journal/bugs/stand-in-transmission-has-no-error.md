# A cell whose transmission was filled in had too small an error

**Found by.** An independent test of the fixes to curves, by a model.

**How it showed.** With 95 counts in the monitor behind the sample, a cell that this monitor could not tell had an error of 0.4%, beside neighbours with 30%. A weighted fit would follow that cell alone.

**Cause.** The mean transmission that stands in there was a plain number.

**Fix.** Each monitor's total has its Poisson error, as one input of its own.

**Cost.** A total is taken to be independent of its own bins. So in a cell that mixes both, that monitor's share of the error may be up to 29% low. Making each stand-in depend on every bin would be exact, but takes memory and time by the square of the bins.

**Test.** `test_a_mean_transmission_that_stands_in_brings_its_error`, which fails without the fix.

## Two lesser finds of the same test

- Joined groups of a `group` axis, or a group that was chosen as a layer, were saved as `BANK 1`. They now have the number that they have in the whole file. `test_chosen_groups_of_a_table_keep_their_numbers_in_a_gsas_file` fails without that.
- A run's omission said that its rate was too low, though the refused events were of a vetoed pulse. The run does not keep which pulses were vetoed, so the sentence now names that exception.

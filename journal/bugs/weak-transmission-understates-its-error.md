# A transmission of very few counts understates its error

**Found by.** A new case of the test of few counts, with 0.1 counts in each of a monitor's 200 bins. When it failed it was moved to 0.2, and a second reader put it back.

**How it shows.** With 16 and 20 counts in all behind the sample and the empty beam, a curve's value is unbiased, but its stated error is 16% too small. With twice those counts it is 10%. No note says so.

**Cause.** `Inputs::quotient` shrinks an error as befits a divisor of few counts. Here it does so twice: for the sample's monitor over the empty beam's, and again for the counts over that ratio.
The empty beam's counts end up as a factor, whose error needed no shrinking at all.

**Options.** A model in numpy gave these ratios of the stated to the true error, in 200,000 draws, with 16 and 20 counts in each stretch of wavelengths.

| | one stretch | ten |
| --- | --- | --- |
| Both shrinkings | 0.91 | 0.97 |
| **Only the last** | 0.94 | 1.03 |
| Both, the last only for inputs that end up below the line | 0.95 | 0.98 |
| Only that last one | 0.98 | 1.03 |

So part of the 16% was the noise of 1,000 draws. The last row is the best, but `quotient` cannot tell such inputs from a background that is taken off a reference.

**Fix.** A transmission is an `Inputs::factor`, which keeps its whole relative error. In 20,000 draws the stated error is now 0.935 and 0.938 of the true one, with the run's own transmission and with another run's. Those 6% stay.

**Test.** `GiveTheTrueErrorThoughTheyAreTwentyInAll` is no longer expected to fail. `test_each_slice_and_each_filter_has_its_own_transmission` had the first shrinking in its formula, and has lost that factor, with the same tolerance.

# A transmission of very few counts understates its error (open)

**Found by.** A new case of the test of few counts, with 0.1 counts in each of a monitor's 200 bins. When it failed it was moved to 0.2, and a second reader put it back.

**How it shows.** With 16 and 20 counts in all behind the sample and the empty beam, a curve's value is unbiased, but its stated error is 16% too small. With twice those counts it is 10%. No note says so.

**Cause, by reading.** `Inputs::quotient` shrinks an error as befits a divisor of few counts. Here it does so twice: for the sample's monitor over the empty beam's, and again for the counts over that ratio.
The empty beam's counts end up as a factor, whose error needed no shrinking at all.

**Why it stays.** The first shrinking is right where a cell adds up many stretches of wavelengths, so it cannot just be dropped. A fix must know which inputs end up below the line. None was tried.

**Test.** `OpenBugGiveTheTrueErrorThoughTheyAreTwentyInAll` is expected to fail.

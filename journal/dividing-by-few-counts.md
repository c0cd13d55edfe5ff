# Dividing by few counts

**Problem.** With 16,000 counts in the 1,600 bins of the empty beam's transmission monitor, I(Q) of an even scatterer was 11% low in every cell, with errors of 2.2% and no note.
The same events in 16 bins were right. The mean of 1/n is about (1 + 1/μ)/μ. In one cell that is a small part of the error, 1/√μ, so it had seemed harmless. But a cell of
I(Q) adds up a quotient from every bin of the monitor, and so does anyone's fit of a pattern: the errors average out, and the bias does not.

A curve divided by counts in five places: a transmission's two monitors, a monitor as exposure, a reference, and the sum in an asymmetry.

## One quotient

a / n, where a has a mean of 500 and n of μ. Draws with n = 0 have no value, as in a curve. Each entry is the bias, and then the stated error over the true root mean square error. There were 2 million draws for each.

| μ | a / n | a / (n + ½) | a (1 − 1/n) / n | a / (n + 1) | the same, with the chosen error |
| --- | --- | --- | --- | --- | --- |
| 2 | +15.3% (1.93) | −14.6% (2.17) | −69.3% (0.33) | −31.3% (1.63) | (0.89) |
| 3 | +29.8% (1.55) | +1.3% (1.91) | −48.1% (0.65) | −15.7% (1.95) | (1.13) |
| 5 | +28.8% (1.28) | +9.7% (1.47) | −19.6% (1.36) | −3.4% (1.62) | (1.05) |
| 10 | +13.1% (1.03) | +6.0% (1.12) | −2.3% (1.26) | 0.0% (1.19) | (0.99) |
| 20 | +5.6% (0.98) | +2.7% (1.03) | −0.3% (1.07) | 0.0% (1.06) | (1.00) |
| 100 | +1.0% (1.00) | +0.5% (1.00) | 0.0% (1.01) | 0.0% (1.01) | (1.00) |
| 1,000 | +0.1% (1.00) | 0.0% (1.00) | 0.0% (1.00) | 0.0% (1.00) | (1.00) |

n + 1 wins, but adding 1 is wrong for most of a curve's divisors. They are sums of runs with weights, less a background, or they share counts with what they divide, and a run over itself would be n / (n + 1).
Beale's estimator, (a b + cov(a, b)) / (b² + var b), is the general form. It is a / (n + 1) for independent counts, and exactly a / b for a part of a whole and for a number over itself.
Every value already carried its dependence on each count, so one function, `Inputs::quotient`, serves all five places. Doubts of the beam are bounds and not noise, so they stay out of its variance.

My first error was the first-order one, scaled as the value is. That is 19% too large at μ = 10. Scaling it twice is right to 5% from μ = 5 on.

Nothing is unbiased for 1/μ as μ goes to 0, so [such cells have no value](#cells-without-a-value).

**Above 1,000 counts the quotient is left plain.** The bias is then under 0.1%, and people compare such curves digit by digit with those of other programs. The test against esssans still agrees to 1e-9.
The step at the limit is a thirtieth of the error there.

**Cost.** Made-up counts without noise no longer give round quotients: 100 over 100 is 0.99. Tests with such counts now state that factor, or have more counts.
A run that is stopped by a preset of under 1,000 monitor counts has no noise in that divisor, so the correction makes it 1/n too low. That is within its stated error, which has the monitor's too.

## A transmission

1,600 bins, a spectrum that falls evenly to 0, and μ counts in a mean bin of the monitor behind the sample. The transmission falls from 0.9 to 0.6, and the cell takes all wavelengths.
There were 1,500 draws, and 400 for the pooled estimators from μ = 20 on.

| μ | each bin, plain | each bin, n + 1 | pools of 20 seen, plain | pools of 20 expected, plain | of 5 expected, n + 1 | **of 20 expected, n + 1** | its spread |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5 | +22.2% (0.19) | +107.6% (0.14) | −4.1% (0.80) | −5.4% (0.73) | +3.2% (1.14) | +0.6% (1.02) | 5.7% |
| 2 | −17.8% (0.20) | +11.6% (0.41) | −4.4% (0.53) | −5.6% (0.45) | +1.3% (1.18) | 0.0% (1.06) | 2.8% |
| 5 | −16.7% (0.13) | +1.7% (0.94) | −4.1% (0.39) | −5.0% (0.33) | +0.3% (1.19) | 0.0% (1.02) | 1.8% |
| 10 | −9.5% (0.14) | +0.4% (1.06) | −3.7% (0.31) | −4.3% (0.28) | +0.1% (1.10) | 0.0% (1.02) | 1.3% |
| 20 | −4.9% (0.18) | +0.1% (1.03) | −3.0% (0.27) | −3.5% (0.24) | +0.1% (1.05) | +0.1% (1.03) | 0.9% |
| 100 | −1.0% (0.36) | 0.0% (0.90) | −0.9% (0.37) | −0.9% (0.37) | 0.0% (0.89) | 0.0% (0.89) | 0.4% |

Pooling alone only moves the bias to 1/20, and n + 1 alone fails where bins are often empty. One mean transmission for all wavelengths is unbiased in this table, but not for a cell that takes only some:
beside a Bragg edge from 0.3 to 0.9 it was 51% off, where the chosen estimator was 0.5% off at μ = 5 and 3.8% at μ = 0.5. A fitted polynomial, as Mantid offers, would miss such an edge too, and was not tried.

Pools are cut by what the *other* monitors' spectra lead one to expect, so the counts that a pool is divided by do not choose it. That also tells chance from cause: a pool that should have 20 counts and has none was not measured,
as where frames overlap at that monitor. Before, every empty bin was taken to be such, and got the mean and a note.

Within a pool, the incident spectrum shares the flux among the bins. A cell's terms are added up pool by pool, since giving each bin its pool's terms would cost the square of the pool's size.

**Tests.** `few_counts_test.cpp`.

## What an independent test found

- A reference of 40 counts less a background of 30 gave 0.49 of the truth, with 43% of cells within two errors, and no note. The note went by raw counts, and now goes by the net divisor's error. Scaling the error twice took it to 0
  as the divisor became all noise, so the second factor stops at 0.8, and 66% are within two errors. That ratio is still low, as the note says.
- With 400 counts over a Maxwellian, the last pool reached from 5.7 to 10 Å, and cells at its end had half their true value. A pool that spans over a quarter of its wavelength now gets a note that names it.

## Cells without a value

Those two notes left biased numbers in the curve. There were four ways to end that, tried on 500 counts over a reference of 40 less a background of 30, and on a ladder of stronger ones.

| option | what it gives |
| --- | --- |
| Voinov's estimator, or its exact twin for two Poisson counts: the sum over k of m! n! / ((m − k)! (n + k + 1)!) | It is unbiased only if every cell keeps its value, even one whose net reference is negative. Those get huge values, and in the Gaussian form the variance is infinite. It was rejected on paper. |
| No value under a limit on the cell's own divisor | The cells that are left had lucky draws. With a limit of 3 counts and a mean of 5 they are 16% low, where no limit leaves 3.4%. |
| That sum, with a seeded lottery for which cells have a value, and each term weighed by the odds | Summed exactly over both counts, the bias is under 1.5% from 50 less 30 on, and 13% in the 2% of cells that are left at 40 less 30. But at 60 less 30 the values spread by 71%, since a few are huge, and only 76% are within two errors. |
| **The neighbours decide** | Their noise is not the cell's, so the choice biases nothing, and Beale's estimator is used only where it is good. |

The weaker side's four cells must have a mean of 2.5 errors for plain counts, and 4.5 if the noise is all background. With a background of 30, and 20,000 cells for each row:

| net reference | cells with a value | their bias | stated over true error |
| --- | --- | --- | --- |
| 10, 18 and 23 | under 0.01% | | |
| 34 | 2% | −2.7% | 1.38 |
| 40 | 22% | −1.0% | 1.22 |
| 53 | 95% | −0.1% | 1.09 |
| 102 | 99.98% | 0.0% | 1.02 |

Backgrounds of 0, 1, 5 and 3,000 are alike. A peak, a dip and a curve's only cell have no neighbours like them, so they go by their own counts. No estimator is unbiased behind a sharp limit: the mean of 1/μ needs
the draws below it. Those just above it are raised to make up for that, which ends most of the bias. A lone cell over a background of 30, in 4,000 draws:

| net reference | 10 | 20 | 30 | 40 | 50 | 60 | 80 | 100 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| draws with a value | 0 | 0.3% | 3% | 14% | 40% | 67% | 96% | 99.9% |
| their bias | | −40% | −27% | −11% | −0.6% | +2.0% | +2.3% | +0.6% |

What is left is in the draws that were lucky by two errors or more, and those look just like honest draws of a stronger reference. A lone plain reference with a mean of 3 has a value in 59% of draws, 16% low with an error of over twice that. From 5 on it is within 3%.

**A dip.** At first a cell was left as it was if it came within four spreads of its neighbours, and dropped otherwise. That is itself a sharp limit, and had no correction. A model that used the manual found cells of 3 counts, between cells of 30, with a value in 69% of draws and 30% low.
Every cell now has one limit, the lower of that and a lone cell's, and is corrected near it. In a numpy model of the rule, with 60,000 draws, the bias of the cells that keep a value is:

| dip, amid, background | 10, 10, 0 | 3, 12, 0 | 5, 16, 0 | 5, 30, 0 | 2, 12, 0 | 20, 55, 30 | 30, 80, 30 | 10, 55, 30 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | −0.3% | −29% | −22% | −25% | −45% | −22% | −22% | −52% |
| the correction times the limit over a lone cell's | 0.0% | −8% | +0.3% | +0.4% | −21% | −13% | −6% | −43% |
| **times the square root of that** | +0.3% | −6% | −0.2% | −0.2% | −18% | −2% | +0.1% | −31% |

The whole correction made the dip of 20 over a background 22% too high. The deepest dips stay low, since their lucky draws look like their neighbours'.

**A monitor.** A rate by a monitor with 1 count a slice was 58% low (worked out by hand), and goes by the same rule. Cells of one slice share that count, so the neighbours are taken along the slices' axis, and a curve without one is a lone cell.
With 1 to 3 counts a slice, 3 in 100,000 slices or fewer keep a value. With 5, 7 and 10 it is 1%, 42% and 98%, and their bias is −2.3%, −0.4% and 0.0%.
A transmission whose monitors have only 16 and 20 counts in all is unbiased to a tenth of its spread, and its stated error is [6% too small](bugs/weak-transmission-understates-its-error.md).

**A transmission.** A cell has no value if it takes its pools so unevenly that a threefold step within them could put it off by 3%. That is scaled down for pools under 15% wide, to nothing at 3%.
My first limit, only pools over a quarter wide, left a cell beside such a step 22% low at 1 count a bin. The next weighed each pool by its measured transmission, and so chose the cells whose whole pools had come out high: they were 9 to 13% low,
even far from the step. The choice now uses the incident flux alone. At 5 counts a bin, the cells beside the step are 5 to 6% off, which is about a quarter of their error, and the others under 2.5%.

## A sharp edge within a bin

A cell at a spectrum's sharp edge was 20% off, with a small error and no note. [The slope's doubt](curves.md) is half the difference of the slopes to the two neighbours, and that is 0 just where it is most needed:
for counts of 0, ½ and 1, which look like a ramp; at any peak, where the slope is taken as 0; and in the first and last bin.

No estimator can place the edge, since a step and a ramp give the same counts. A larger error would be a bound and no standard deviation, and would spoil the weights of a fit. So the curve gets a note, which names the wavelengths and the remedy.

| test of a bin | why not, or why |
| --- | --- |
| Its second difference | It is 0 for an edge in the middle |
| The second differences of it and its neighbours | A smooth Maxwellian has those too, though a line fits it to a twelfth of them |
| Third differences beyond 4 σ | Their noise hides a step from 0 up to 350 counts a bin |
| **Third differences, if a second difference nearby is beyond 4 σ** | That step shows from 32 counts on |

The last column is worked out by hand. The third difference, times how unevenly a cell takes the bin, bounds the cell's bias. The note comes if that is over 3% and over the cell's own counting error.
Cells that have whole bins get none, however sharp the edge. A monitor with under three bins shows no shape, so any cell that has a part of one counts.
An edge must stand out of the noise, which one from 0 does if the axis has an empty bin beyond it. In the outermost bin it may not: with 1,000 counts a bin, an edge that took a fifth of the first was 2.6 σ, and a cell had half its value with no note.
At first only the manual said so. No test can find such an edge: a lower threshold, the measured bend alone, is passed by noise about half the time (worked out by hand), and misses the draws in which noise fills the lack.
So the curve says what it cannot know. The largest lack that passes for noise, 4 σ of the bend next to that bin, goes through the same bound as a seen edge, and has a note of its own.
The price is that a smooth spectrum which the axis cuts off gets that note too, if cells divide its outermost bin and it has under about 200,000 counts.
A curve whose only cell is the exact middle of one bin is not noticed either.

**Tests.** `AnEdge` in `curve_test.cpp` puts edges of three heights at eight places, and asks for the note whenever a cell is off by 3% and 4 σ.

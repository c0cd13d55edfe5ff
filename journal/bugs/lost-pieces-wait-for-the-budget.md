# About one narrow storm in 1,000 healed in over 5 s (partly fixed)

**Found by.** The project's own long simulations, with `storm_main 0 4000 --narrow`.

**How it showed.** After the faults had ended, one source's batches were saved at about 8 a second, for up to 6 s, on an idle network.

**Cause.** We traced the messages of one such storm. A backlog's pieces go to two hosts. Dozens had gone through one relay and not reached the second, so each needed a
duplicate. Duplicates have a budget, lest an overload double itself, and with no new pieces only time refills it, at 8 a second. Two other late storms crept on in the same way.

**Fix.** A duplicate that is stored within 15 ms shows that there is no overload, so it is paid back.

**Still open.** Of 4,000 storms after the fix, one was late, at 5.9 s (seed 1599 of that build). One source's windows came in two bursts, seconds apart, and did not creep.
We did not trace it. So few late storms cannot show how much rarer they have become.

**Cost.** None is known. Where a sync takes longer than that, the budget is as before.

**Test.** `PieceSender.DuplicatesThatAreStoredAtOnceDoNotUseUpTheBudget`.

## The storms that are still late

A seed gives another storm once the protocols change, and 9100147, which had taken 5.7 s, later passed. So we ran the 2,000 seeds from 9100000 at cdf1e48a. Two were late.

| seed | after healing | what its sources showed | with ports that widen at once |
| --- | --- | --- | --- |
| 9101266 | 5.2 s | One of timing's log nodes had been wiped, so its takeover needed both others. One of those was not heard for 4.6 s. | 0.8 s |
| 9101303 | 6.6 s | A bank's pieces waited up to 5.6 s for a receipt. The hedge's wait had grown to its limit of 2 s, so they went again late, in two bursts. | Under 0.1 s |

**Cause.** The storm ends its narrow ports with `World::set_bandwidth`, under which bytes that were already sent keep the times that the narrow port gave them. So some links stay blocked for seconds after the moment that the storm counts from.
The last column is the same storms with `set_bandwidth_at_once`. Seed 1599 above looked like the second.

We left the storm as it is. A real port that widens drains at once, but a link that stays blocked is a fair fault, and a hedge that has learnt 2 s is slow to get round it.

The same seeds found [a false audit](audit-of-an-empty-run.md), and one complaint of the judge's that was its own. In seed 9100754 a detector crashed with a pulse half sent. Its next life, which was only presumed to resume, was closed by an operator,
and the third sent the rest. Halvard lists that pulse as not live, and tallies its events so, while the judge expected the third life to vouch for it.
A trace showed that `Liveness::begin` gives up what the presumed life had skipped and left open. That is right: no life had said that it took the pulse up, and a join vouches for no earlier life. The pulse's charge is left out with its events, so no rate is wrong.
The judge now also accepts a gap in just those pulses that were open both before and after a life that an operator closed. `LosesWhatACrashLeftOpenIfItIsClosedFirst` asks for the exact gap.
Players that say `resumes` would have passed too, but then no storm would have presumed lives.

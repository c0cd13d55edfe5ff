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

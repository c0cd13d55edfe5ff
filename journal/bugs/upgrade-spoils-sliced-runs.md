# Sliced histograms of f716f8f8 stopped the instrument, or could not be exported

**Found by.** Independent test of upgrades, by a model. No release had the bug.

**How it showed.** If a run with a sliced histogram was open at the upgrade, roots and gateways logged "cannot read entry 31 of small/frames" and followed no further. Nothing was counted again, and the status said "Nothing is wrong".
After an upgrade between runs, each earlier run with slices failed its recount, could not be exported, and never counted its late events.

**Cause.** A sliced histogram is stored with a ledger after its bins. The doubts of rates added sheets to the ledger, and so changed the stored size under the same histogram number. Sums refused parts of unlike sizes.
The first sheet had been kept in its place on purpose, but no test had data of f716f8f8: the stored samples were all from earlier releases, which had no slices.

**Fix.** A sum takes the greatest size of its parts. The recount and the export, which know the histogram, accept exactly the two sizes. The audit leaves sizes out.
A root still refuses a node's part of any other size than today's, so the guard stays where new data enters. A root whose follower has stopped now says so in the status.

**Rejected.** Setting the size right wherever counts are decoded needs the histogram's description in five places that do not have it: commits, checkpoints, snapshots, late parts and waiting windows.

**Test.** `test_runs_of_f716f8f8_keep_their_counts_under_a_band_and_their_slices`, on data that the release wrote, and `Counts.ASumHasTheGreatestSizeOfItsParts`.
That replaces one line of `Counts.EachKindOfDamageIsRefused`, which demanded that unlike sizes be refused.

**Cost.** None.

## The largest ledgers

A second independent test, of this fix, found that half of the bug was left. With a period axis the whole ledger has 350 sheets, so one of 7,200 slices and 17 sources no longer fitted.
`up` refused the release's own stored description. If the histogram had been added by a command, nothing checked it, and every worker aborted for good.

Raising the limit cannot reach all that the release took: 8,192 slices of 256 sources would pass 32 bits. So a ledger that does not fit keeps only its first sheet. That is all that exact rates need without a band.
Under a band its doubts are not known, so its slices have no rates. `test_the_most_slices_of_many_sources_count_and_have_rates_unless_under_a_band` shows both.
Such a histogram is no longer refused, so the test of the largest ledgers lost that assertion.

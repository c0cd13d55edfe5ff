# Finished runs of f716f8f8 with a `wavelength_end` changed their counts

**Found by.** Independent test of upgrades, by a model. No release had the bug.

**How it showed.** After the upgrade a run had 6,000 counts for 2,156, and its monitor 3,000 for 838, while its image stayed as it was. Rates by that monitor were 3.6 times too low, and the recount differed in 3,434 bins.

**Cause.** [The fix for a lagging band](lagging-band-shuts-events-out.md) counts events that are out of band, where the release had left them out. It kept the stored tally and changed its meaning, and nothing recorded which rule a window had been counted by.
The project's own page on format levels says that such a rule must be recorded from a pulse on.

**Fix.** Each window says whether it counts such events, as `records_gaps` does for an earlier change. The fold and the recount follow the window, so a rebuild, a reduction or late events of an old run agree with its totals.
The stored tally keeps its old meaning as `shut_out`, and the counted ones have a new field. Answers give their sum as `out_of_band`.

**A wrong idea.** An old window has no flight plan, which seemed to make a new field needless. But a reduction with a trial band supplies a plan to windows of both kinds, and its recount would then disagree.

**Test.** `test_runs_of_f716f8f8_keep_their_counts_under_a_band_and_their_slices`. Its second run spans the upgrade, so it has windows of both kinds.

**Cost.** Two bytes in each window's record, and one in each tally. Old runs keep the old rule for good, with its low rate under a lagging band.

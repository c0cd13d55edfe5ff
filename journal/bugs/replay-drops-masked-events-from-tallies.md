# A replay of an export lost vetoed events from its tally

**Found by** An independent check of exports and their replays, by a model, run again on a new seed.

**How it showed** A run with a mask throughout had 41,659 vetoed events, and the replay of its export had
27,711. Every bin was right. 8c0f843 does the same.

**Cause** A replay withholds the events that only the file masks. It did so also for an export's rejected and
undeclared events, although the run had tallied those by their pulse, whatever their pixel.

**Fix** Those two kinds are sent whole. They reach no bin.

**On the way** The first form of the test masked pixels that had no events, and so did not show the bug.

**Cost** Nothing.

**Test** `test_vetoed_events_of_masked_pixels_replay_where_nothing_is_masked`, in
`tests/nexus/test_export.py`.

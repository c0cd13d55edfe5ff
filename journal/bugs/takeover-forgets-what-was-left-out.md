# A change of the leading root cleared the warnings about events in no bin

**Found by** Reading tests that look for such a warning once. `test_what_is_late_left_out_or_invalid_shows_in_the_runs_record` then failed while event loops were held back by up to 120 ms.

**How it showed** `halvard status` tells for 30 s of unknown pixel ids, late events and input that was left out. After a takeover, which a pause of 25 ms can cause, it said nothing of them.
`source list` lost its share of unknown ids too. Frames and runs' records were right.

**Cause** Only the leader's publisher kept them, and each term has a new one.

**Fix** Both roots take them from the frames as they are saved, and the leader reports them. A root that starts passes over the frames from before its start, which may be from long ago.

**Left** The warnings are still lost if the root that takes over has started since.

**Test** `test_what_reaches_no_histogram_shows_in_the_record_and_in_status` pauses the leader.

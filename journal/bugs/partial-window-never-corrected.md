# A window of skipped IDs stayed partial for good

Filed as `history/partial-window-never-corrected`.

Also found as `partial-frame-never-corrected`.

**Found by.** Independent tests of clients' histories and of runs, each by a model.

**How it showed.** Timing dropped out and came back at later IDs while a source was behind, and was then late
once more. The skipped window stayed partial, `windows()` hung behind it, and no sum over it was complete.

**Cause.** Whether an empty window was hidden was decided anew for each frame. It was shown only while the
last provisional frame had guessed it, so the next provisional frame hid its correction.

**Fix.** All of a window's frames are shown, or none: a frame is hidden only if it is its window's first,
complete and blank. One with late or left-out events is not blank.

**Wrong guess.** That the rule could hold for the IDs before timing's first pulse too. Any source that was a
little late then gave a plain start a first frame for pulse 0, which broke programs and tests. That one stretch
stays hidden while it is blank, and [`windows()` puts it in its place](leading-window-out-of-order.md).
Programs also failed on the null `close_ns` of skipped windows, which is now when ingest saw them closed.

**Cost.** While a source is behind, viewers see empty windows of skipped IDs, with two frames each. Frames
that are stored already stay as they are.

**Test.** `test_an_empty_skipped_window_is_corrected_though_timing_is_late_again` in
`tests/e2e/test_skipped_ids.py`. The simulator's judge now checks the rule for every frame.

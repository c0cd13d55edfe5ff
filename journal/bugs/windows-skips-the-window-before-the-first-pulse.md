# `windows()` skipped the window before timing's first pulse

**Found by.** Independent check of clients' records, by a model.

**How it showed.** A source closed the IDs before timing's first pulse late, with 50 events in them, but before timing's first window was published. The loop never yielded those events.

**Cause.** That window's first frame is hidden, so the first that is shown is a correction. The loop went back for it only if it came after the next window's first frame.

**Fix.** The loop remembers that frame, and begins with it if the first window that it sees follows it.

**On the way.** An independent test of that fix, by a model, showed the same where a blank window without a frame lies between the two. Going back across any gap
would leave out a window that was only unfinished. So the loop does it when its first window is final, if no frame has come of a window between.

**Cost.** None.

**Test.** `test_the_window_before_timings_first_pulse_is_given_whenever_it_is_filled` and `test_it_is_given_though_blank_windows_without_frames_follow_it`.

# Resuming `windows()` after a fault skipped windows

Filed as `history/windows-resume-skips`.

**Found by** Independent test of the clients' record under faults, by a model.

**How it showed** `windows(after=window.seq)` left out 16 windows, with no warning.

**Cause** It began with the windows first published after that frame. A corrected window has its correction's
number, and by then later windows have been published.

**Fix** If `after` is a complete window's frame, the loop reads back to that window's first frame, and goes on
from the next pulse. Frames also say `written_off` now, so a loop no longer waits for good at a window that
will never be complete.

**On the way** Yielding every complete frame as it comes would be simpler. But nothing promises that the root
completes windows in order of pulse, so the loop still orders them itself.

**Cost** A resumed loop reads the frames of the outage once more.

**Test** `test_windows_resume_exactly_after_any_that_was_corrected` in `python/tests/test_waits.py`.

# `windows()` misplaced or left out the events from before timing's first pulse

**Found by.** The project's own review of [the fix to skipped windows](partial-window-never-corrected.md).

**How it showed.** A late bank had events of an ID before timing's first pulse. After a restart of timing, `windows()` yielded their window
after the later ones. In the first era it never yielded it.

**Cause.** That window has no frame while it is blank, so its first can follow later windows' partial frames. Python ordered windows by
their first frames, and began with the first that it saw.

**Fix.** Python orders them by pulse, and begins with that window if it lies just before its first. This is enough, since windows
become complete in order of pulse: the source that is late with one window is late with all that follow. The page already ordered by pulse.

**Why its first frame still comes later.** When the later window is due, a late source with such events and one without look the same. So there are three choices:

| choice | why not |
| --- | --- |
| Show the blank window whenever a source is late | It was tried. A plain start then gets a first frame for pulse 0, which broke programs. |
| Hold the later frames | A silent source would stop them all. |
| Hide it for good | Its events would be in no frame. |

**Cost.** None.

**Test.** `test_a_late_banks_events_from_before_the_first_pulse_are_shown_in_order` in `tests/e2e/test_skipped_ids.py`. Its first form demanded
that the window's frame come first of all, which contradicts the test beside it of a late bank without such events.
It now checks the order of complete frames, of `windows()` and of its resumption, in two eras.

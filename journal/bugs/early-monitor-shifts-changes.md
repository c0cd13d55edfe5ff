# An early monitor clock put pulses in the wrong period

**Found by** Independent test of the changes to `replay`, by a model.

**How it showed** With a monitor 0.3 ms early, each change of period came a pulse late, and `start_time` cut
the first pulse.

**Cause** [A joined pulse](monitor-clock-doubles-pulses.md) takes its earliest time, but changes were allowed
only 0.1 ms after that.

**Fix** They are allowed as much as the file's groups really differ by.

**On the way** Allowing the whole quarter period would have moved pauses that begin soon after a pulse, in
files with one clock too.

**Cost** Nothing.

**Test** `test_an_early_monitor_moves_no_change_and_no_start` in `tests/nexus/test_pulse_reading.py`.

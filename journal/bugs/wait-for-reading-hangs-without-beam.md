# With no hold, wait_for_reading did not take the last reading while the beam was off

**Found by** Independent test of the connectors and clients, by a model.

**How it showed** Timing skipped its IDs. The newest frame had 300 in force, and the wait for 300 timed out.

**Cause** It read only the frames that came after the call, and blank windows have none.

**Fix** A gateway says in `blank_seq` when the last blank window was complete. If one comes after the call, no
reading is hidden, and the newest frame still holds, unless its sensor has changed since. While timing stands
it waits, since no frame can show the newest readings.

**On the way** The first fix took the newest frame once none had come for a second. An independent test of it,
by a model, showed a wrong answer (wait-for-reading-takes-a-stale-value): with timing stopped, ten saved
readings of 350 K were in no frame, and a wait for 300 K returned. A rising `seq` was weighed as the sign of
blank windows, but the end of a run raises it too.

**Cost** One new field in the API. The wait polls ten times a second until its first window.

**Test** `test_without_beam_the_last_reading_counts_once_no_later_one_can_be_hidden`, in
`python/tests/test_instrument.py`.

# A replay made a reading from before the first pulse fresh

**Found by** Reading the code for the common causes of other bugs, by a model.

**How it showed** A reading that was 9.5 s old at a file's first pulse stayed in force for the whole replay, under a `stale_after_s` of 10.

**Cause** It was sent just before the first pulse, and a reading's age counts from its pulse if the instrument has had later times than the file's.

**Fix** It is sent with its age. An export states ages, because a reading's own time may be that of its value's last change.
The root also takes the age into account when the first pulse after a reading bounds its time.

**On the way** Giving the age was not enough: no pulse dates that ID, so the age was counted back from the present, which is years after an old file's pulses.
A replay lists gaps for sensors that the file has no log of, which a live run that never heard of them does not. That was left, since it is true.

**Cost** A log of an export may have a dataset `age`. The age at the start can be one pulse period too low. In an earlier export it is not known, but the gaps say when a reading went stale.

**Tests** `test_a_reading_from_before_the_first_pulse_is_not_made_fresh` in `tests/nexus/test_counting.py`, and
`test_a_reading_from_before_the_run_keeps_its_age` in `tests/nexus/test_replayed_state.py`.

# A local `start_time` undid pauses and lost readings

Filed as `inputs/local-start-time-shifts-logs`.

**Found by.** An independent test of inputs that other software has misread, by a model.

**How it showed.** With pulses since 1970 and logs from a `start_time` five hours off, a paused half counted,
and a sensor had its last value throughout.

**Cause.** That time was distrusted as the run's limit, but trusted as the logs' origin.

**Fix.** One clock reads all of a file's times, and knows which have a zone. A log that is needed, and may be
in another zone than the pulses, stops the replay until `--time-zone` is given. The zone is not inferred, as a
run may well wait hours for its first pulse.

**Cost.** Such a file needs the option even if its times are in UTC.

**Test.** `test_a_pause_whose_times_are_in_doubt_names_the_option`, in `tests/nexus/test_pulse_reading.py`.

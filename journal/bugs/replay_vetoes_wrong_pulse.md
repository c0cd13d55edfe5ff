# The veto of an unlisted pulse vetoed the good one before it

Filed as `connectors/replay_vetoes_wrong_pulse`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** 540 good pulses became 480.

**Cause.** A time was given to the last pulse before it, however far that was.

**Fix.** It goes to a pulse within half a period, or to none. So that this does not send whole logs to be
placed by position, position serves only where no time that fits says otherwise.

**Cost.** None.

**Test.** `test_the_veto_of_an_unlisted_pulse_vetoes_no_other`, in `tests/nexus/test_pulse_reading.py`.

# A paused `halvard send` stamps queued readings late (open)

**Found by.** It was a lead from work on the stamps of readings. Its test then showed it.

**How it shows.** `halvard send` was stopped for 2 s, and Python gave it a reading as the pause began. The reading was saved 120 pulses late.

**Cause.** A reading without a pulse is stamped when `halvard send` reads it from its pipe, and not when it was written.

**Tried.** Nothing. A source that gives each reading's pulse itself does not depend on this stamp.

**Test.** `test_a_reading_that_is_given_to_a_paused_send_keeps_its_pulse`, which is expected to fail. It passes without the pause.

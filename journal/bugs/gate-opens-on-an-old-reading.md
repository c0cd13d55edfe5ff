# Without beam, a gate opened on an old reading

**Found by.** It was a suspicion, which the tests below then reproduced.

**How it showed.** While timing stood, a sensor went from 4 to 300 K. A new run's gate for 3 to 5 K opened, so its first window would have counted. It also opened on a value that was older than `stale_after_s`, and `wait_for_reading` returned on one.

**Cause.** Both went by the newest frame. No frame has the readings of a standstill, and only a pulse makes a value stale.

**Fix.** Before it opens a gate, the root reads the readings that wait in the sensor's stream. It also adds the time since the last pulse to the value's age. `wait_for_reading` wants a pulse or a new reading of a sensor that can go stale.

**Found after it.** An independent test of the fix, by a model, still opened the gate if timing stood in mid-window. The run's start cuts that window, and the root then read only from the cut, or took the new frame for proof.
It now reads from a window earlier, and always to the stream's end.

That test also opened the gate with a reading that stated the next pulse, since only those without a pulse were looked at. A gate now stays shut if any reading of the next window is out of range.
Later ones do not count, or a replay that sends its readings far ahead would shut it too soon.

**Weighed.** To shut every gate while timing stands is simpler. But timing that is only cut off looks the same, and its whole backlog would be vetoed. So a gate that is open stays so, and names what it lets through as before.

**Cost.** A gate opens one read of the log later.

**Test.** `test_a_gate_does_not_open_on_*` and `test_no_wait_ends_on_a_value_that_went_stale_without_beam`.

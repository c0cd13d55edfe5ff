# In a backlog, a rebooted IOC's alarm was undone by an earlier one

**Found by** Independent test of the connectors against other facilities' public reports, by a model.

**How it showed** An `INVALID` that was dated 1990 acted first, the older all-clear ended it, and a dead 270 K stayed in force.

**Cause** Alarms were ordered by their own times alone.

**Fix** An alarm that is dated in 1990, or before the alarm that precedes it in its partition, waits for its sensor's earlier messages. It does not wait for times that are still to come, and `INVALID` cancels an all-clear of such a time.

**On the way** Cancelling the all-clear, as for connections, would have cost the backlog's ten good readings. Making every alarm wait for earlier values would keep values in force that a delayed alarm has condemned.
The cursor tells finished alarms by their own times, so it must not sum up while one waits. A test that restarts at every pulse then found that a new bridge no longer saw the contradiction, once the all-clear had acted.
It now takes a held alarm that is older than the last value for one that was waiting.

**Cost** One pass over the waiting readings in each step that brings an alarm.

**Test** `Readings.OfARebootedIocEndInABacklogAsTheyDoLive`, and `Readings.DoNotComeBackAtAnAllClearFromAFastClock`.

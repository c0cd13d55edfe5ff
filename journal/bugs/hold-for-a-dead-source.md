# Deleting a run held healthy sources back for a dead one

**Found by.** An independent test of the fixes to restores, by a model, from reading. The test below then showed it.

**How it showed.** A monitor had died, so a stopped run could not finish. The archive was full, and the log had room. `archive delete --run` then held the bank back until the command gave up, after over 30 s.

**Cause.** The command [keeps the freed room](backlog-takes-the-freed-room.md#the-command-now-keeps-the-room-for-the-run) for the sources that the run waits for, and never asked whether any of them could use it.

**Fix.** It asks the ingests, and holds nobody back while all those sources are away.

**Wrong guess.** That one full archive should not be enough to start the hold. An archiver says that it is full only if no other takes its events, and then the log fills too.

**Cost.** A source that returns may find the room taken. One that is connected and silent still has the others held until the command gives up.

**Test.** `test_no_room_is_kept_for_a_source_that_is_away`.

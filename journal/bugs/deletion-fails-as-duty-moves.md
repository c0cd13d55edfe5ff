# A deletion on full disks said that no archiver had done it

**Found by.** One run of `test_disks_that_fill_while_a_source_is_away_are_freed_for_its_backlog`, on an overloaded machine.

**How it showed.** `archive delete` ended with "neither archiver-0 nor archiver-1 has done it for small/monitor/stripe-00", though all three archivers ran and none had named a failure.

**Likely cause, from reading.** The command asked that each stream be taken by some archiver at the moment when that one was done. But duty passes to those that have made room.
If the spare is done first, then the second keeper and then the first, each is off duty at that moment. It was not repeated, and the logs do not show it.

**Fix.** An archiver counts for every stream that it took at any time during the deletion.

**Not ruled out.** Two archivers that each give no answer for 2 s would have the same effect.

**Test.** `ALongDeletion.CountsAnArchiverThatWentOffDutyBeforeItWasDone` tests the new rule alone.

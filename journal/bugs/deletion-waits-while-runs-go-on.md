# On full disks, a deletion waited for ever while later runs were started

**Found by.** An independent test of the core under faults, by a model, as a lead.

**How it showed.** A source was silent until the archive and the log were full, while a script started a run every 5 s. Nothing was saved
again, and each `archive delete` of a stopping run hung without a word, with `--abandon-backfills` too.

**Cause.** The command gives up, or abandons a backfill, after 30 s without progress. It took any change in the number of open runs or backfills for
progress, so each new run reset that wait.

The disks were rightly full. Frames had taken two thirds of the 50 MB archive, and the test kept every ninth run. Such a run's events
waited in the log, which releases in order, so deleting later runs freed nothing. Deleting that run did, but nothing said so.

**Fix.** Only this run and earlier ones count as progress. Once a backfill has been abandoned, later steps do not wait 30 s each.
A run that a full archive holds up gets advice that says so. The new command set the stuck cluster going again.

**Wrong guess.** That the log held something which it could have released.

**Cost.** None.

**Test.** `test_a_backfill_that_full_disks_hold_up_is_abandoned_while_later_runs_come_and_go`.

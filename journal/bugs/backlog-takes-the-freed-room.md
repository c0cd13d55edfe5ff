# A backlog after a stopped run took the room that was freed for the run

**Found by.** A lead from an independent test of the operator's tools, by a model. It then showed in four of five tries on one host.

**How it showed.** With limits of 0.1 GB, a run at 3 M events/s filled archive and log. It was stopped and deleted, and so were the events outside runs.
It still did not finish. Giving `--outside-runs` two or three times finished it, with an equal audit.

**Cause.** Sources get the log's room as they come. One bank got past the run's end, and its later events filled the disks while the other had
yet to send the rest of the run. Deleting the run may not take those. `--outside-runs` took only what was counted so far, and the same bank's backlog filled the room again.

**Fix.** While a full archive keeps a stopped run from finishing, `--outside-runs` goes on deleting that backlog as it is counted. It takes only pulses that had
passed when it was given, and ends when the run has all its events, or after 10 s in which nothing more was counted.

**Weighed and dropped.** Holding back the sources that are ahead: a dead source would then stop all others. Letting `--run` take later events: nobody ordered that.

**What is left.** The bank that is ahead still takes most of the room, so this can be slow. Four reruns of the first case on an overloaded machine got stuck as before, and two of them finished after one order.
In the third the order was cut off after 60 s. In the fourth it ended by itself after 23 s with the run still unfinished, for a cause that was not found.
Neither was tried with a second order. If the slower source's part of the run fills the disks again, the run must be deleted again, as the runbook says.

**Cost.** The command can take longer, and adds deletions to the archivers' list every 2 s meanwhile.

**Test.** `test_a_backlog_after_a_stopped_run_does_not_take_the_freed_room_again`. `test_one_deletion_makes_room_though_the_backlog_comes_with_a_pause`
is expected to fail. It shows one way in which the order ends too soon, which need not be that of the fourth rerun. A second order finished its run in both tries that were stuck.

## It also failed a test of deleting in two steps

`test_a_run_that_leaves_the_log_no_room_for_its_stop_is_deleted_in_two_steps` failed in two full runs on a busy machine. With twelve copies side by side, the deletion gave up in 3 on the code
before this fix and in 2 after it. In the failures that we looked into, one bank had about 50 MB in the archive from after the run, and the other had not reached the run's end.

**Failed attempt.** Both times the winner was the same bank, and once we saw that it shared an ingest with timing, whose receipts tell of room at once. The other ingest hears only with a ping.
So writers asked a full log node every 10 ms. On a machine that was far more overloaded, 11 of 20 deletions then gave up, with either bank ahead, and the change was dropped.
We take it that whoever gets room first keeps it, since its pieces go straight to the log while the other's batches wait inline at the ingest.

**Designed, not built.** Hold a source back while it is far ahead of another and the log has lately lacked room. The hold lapses once there is room, so a dead source would only slow the rest.
But an ingest does not know the other's watermarks, and the held source's unlisted pieces would use up the instrument's share of the log.

**The test is weaker for it.** It keeps its workload and its checks of the totals. If the order gives up on a full archive, and a bank's later events are found there, it follows the runbook
up to twice, each with a new deadline, and counts as an expected failure. With four rounds allowed and 8 or 12 copies side by side, 17 of 36 needed no cure, 18 finished exactly after it, and one
had not ended after 330 s, when we cut it off. A model that had not changed it judged that weaker, and asked for the check of the cause.

## The command now keeps the room for the run

**Fix.** While `archive delete --run` frees full disks for a stopped run, it asks the ingests to hold back the events of each source that has closed all of the run's pulses.
That needs no other source's watermark, and changes nothing unless an operator gives that order. The hold ends when the run has all its events, when the command ends, or 30 s after the command's last word.

**Cost.** One more message, which an older ingest answers by closing the link. If the run waits for a dead source, the others are held until the command gives up.

**What is open.** Later events that filled the disks before the order was given must still be deleted with `--outside-runs`. That order takes only what has been counted when it ends, so the test with a pause is still expected to fail.
No hold can help there, since the disks fill while no command runs, and the slower source is silent.

**Test.** `test_the_room_that_deleting_a_stopped_run_frees_goes_to_the_rest_of_it`. The test of two steps then needed no cure in 20 of 20 runs, at a load of 100 to 290.
It keeps its mark, since a bank can still get ahead between its stop and its deletion.

## The order now stands

**Problem.** Both cures lasted only as long as the command. It ended after 10 s without progress, or between the two steps, and the room was then taken again.

**Fix.** From format level 4 on, a command that finds a run held up by full disks leaves a standing order in the archivers' list. It names the pulses that had passed and that the operator meant.
The archivers of the catalogue follow the frames while one stands. Each second, if an archive is full, they order what has been counted of those pulses. For a run's order they also keep the room, with the command's own code.
The order ends when the run has all its events. It outlasts restarts, and a restore undoes it like any other.

| weighed and dropped | against |
| --- | --- |
| One plain order for all the pulses, counted or not. | The archivers would drop events that the workers have yet to read, and the log would then give them up. |
| The exporter carries it out, as it does retention. | An instrument need not have one. |
| The order also takes the later pulses of a run that is not stopped yet. | An operator who then finds room and lets the run go on would lose events that nobody gave up. |

**Cost.** A hold can no longer end with the command, so it ends after 30 s in which the run's windows get no further. Each standing order stays in the list for good, at about 100 bytes.
Up to three archivers give the same deletions, so the list's 512 places fill sooner meanwhile.

**Tests.** The two tests above are now ordinary ones. The one with a pause took the monitor's first report of full disks for its fate, and now waits for the events, since the room comes a second later.
It also checks the totals and a recount, and runs again with all archivers killed during the pause. `StandingTest` has the rules.

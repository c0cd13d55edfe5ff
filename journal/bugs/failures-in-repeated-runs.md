# Tests that failed in repeated runs of 6bf92923

**Found by.** A model that ran the process tests and the page's tests again and again, on 32 cores at a load of 100 to 230.

| test | cause | fix |
| --- | --- | --- |
| `test_the_run_that_fills_every_disk_is_stopped_and_deleted_and_loses_no_event` | [`run stop` named no source](stop-names-no-source.md). | See there. |
| `test_the_loss_of_all_hosts_that_knew_of_a_stripe_is_reported` | Its set-up was slow, so the other archivers rightly copied the stripe before its last host went. A delay of 8 s there repeats that. | They are paused meanwhile. It then passes with the delay too. |
| `test_no_player_displaces_a_source_unless_it_is_told_to` | The displaced source raised its first refusal while later batches were on their way. Closing it then rightly raised theirs, in the teardown. | The test closes it. |
| Three of `test_rolling_upgrade.py`, `test_hosts_are_added_drained_and_lost_while_a_source_with_a_token_sends` and `test_a_backfill_that_full_disks_hold_up_is_abandoned_while_later_runs_come_and_go` | Each ran out of time while an archiver was still catching up or deleting, and four did so in the same five minutes. The archive's threads have a low priority, so we take it that compilers starved them. That was not proven. The test of the hosts needs two cores, and its profile has no peak. Held to one busy core for 50 s, it showed a silent log node and a stalled archiver, and it passed 30 s after it was let go. From reading, the archive's threads hold no stream's lock across a read or write. | None. |
| `test_hosts_are_rebooted_in_turn_and_none_is_taken_for_dead` | It wanted a clean status at one moment, with the beam on. At a load of 300, five windows were late just then. | It requires every process to be back at that moment, and waits for the clean status. Three at a time on a busy machine, 6 runs of 20 still ran out of time before that point: saving lagged, and `reboot` waits for a clean status. |
| `test_nothing_is_lost_when_ingests_are_paused_and_killed` | It failed once under ASan. We guess that the generator's backlog outlasted the 5 s that it gets after an interrupt. Nine runs, three at a time on one core, did not repeat it. | It waits for the generator to catch up first. |
| `test_large_frames_are_taken_over_and_outlast_the_logs_files` | [Archivers stayed with other log nodes, or syncs were slow](archiver-stays-with-another-log-node.md). | See there. |
| `test_six_log_nodes_have_time_for_twelve_small_instruments_at_once` | Once, at a load of about 200, etcd had not settled after 90 s. Its logs were empty, and the cause is not known. [Lost elections](slow-disks-elect-no-etcd-leader.md) would look like that. | None. |

## Tests of open bugs that could pass or fail

| test | why it could pass | now |
| --- | --- | --- |
| `test_late_events_that_newer_archives_have_deleted_stay_deleted` | In 1 run of 20, it exported just as the archivers found the restore. | It waits for them, and must fail. |
| `test_a_command_without_a_ticket_needs_neither_old_answers_nor_an_archive` | We never saw it pass. From reading, an ingest that took over could copy the answers again after the test had blanked them. | The ingests are paused first, and it must fail. |
| `test_frames_stay_on_time_while_the_largest_calibration_is_loaded`, `test_a_third_of_three_minutes_backlog_takes_a_third_of_five_seconds` | They compare real time with a limit, so the machine decides. | Unchanged. |

## Later, at a load of 170 to 300

`test_dead_hosts_are_replaced_in_turn_and_taken_back` and `test_a_sick_host_is_named` each ran out of time once, while saving lagged by seconds. So did the test of the hosts and one rolling upgrade again.
The kernel shared the processors equally among groups of processes, and eight clusters were in one group. That probably starved them, but it was not proven.

Three `Storm` simulations passed their limit of 600 s under that load. They passed on a quieter machine.

`test_disks_that_fill_while_a_source_is_away_are_freed_for_its_backlog` failed once, saying that neither archiver had done a deletion. One cause that reading found is fixed, but it was not shown to be the one.

## Four tests under TSan, beside a second run of CI (open)

`test_each_order_takes_effect_at_its_pulse_through_faults` failed once, since no frames could be committed. Three tests that share one cluster ran out of time:
`test_a_region_counts_its_pixels_in_each_window`, `test_a_sliding_sum_is_the_sum_of_the_windows_that_it_names` and `test_bad_requests_are_refused_with_their_cause[11]`.

The load was about 185. Frames took up to 56 s, and the shared cluster's two roots kept taking over from each other at the same frame. No report of TSan's was seen, and all four passed once on a quieter machine.
Starvation is likely. Whether the roots' rivalry prolongs such a stall is not known, and no fix was tried.

## What `scripts/soak` showed on the program of 69582fe8

It ran with stalls and three or four tests at once, beside compilers.

| tests | load | failed |
| --- | --- | --- |
| 20, among them most of the first table | 40 to 100 | none |
| 400 drawn at random | 40 to 190 | none |
| 11: some that had run out of time above, and five expected failures that may pass | up to 243 | 2 |

The two were `test_dead_hosts_are_replaced_in_turn_and_taken_back` and `test_hosts_are_added_drained_and_lost_while_a_source_with_a_token_sends`, which are both named above.
Each waited 90 s for a clean status, while saving lagged and an archiver was catching up. Both had passed in the first row.

**Cause.** They were starved, and [the evidence](../repeatable-ci.md#evidence) now shows it. In tests of 162 and 175 s, the main threads of the log nodes waited 121 to 142 s for a core, and ran for 5 to 8.
The virtual machine's host stole 44% of the cores' time meanwhile.

**A wrong guess.** We had blamed the low priority of the archive's threads. One of those waited 116 s, but threads of ordinary priority waited as long.

**Fix.** In CI, these tests have [cores of their own](../repeatable-ci.md#cores) and no compiler beside them. That is no help against stolen time.

**Still open.** The earlier failures kept no such evidence, so their cause is only likely to be the same. The etcd that did not settle, the deletion that neither archiver had done, and the rivalry of two roots under TSan did not show again. No test ran under TSan.

Three of the five expected failures passed: the two of `backlog-takes-the-freed-room`, and that of `full-disks-behind-a-silent-source`. They keep their marks, since their bugs are races that nothing has fixed.
The tally names any that shows its bug in only some rounds. The two that compare real time with a limit now run alone, so that no other test decides them.

## A crowded run of the first half of the process tests, at 87f265d3

It ran 16 at once, beside the unit tests and compilers, at a load of 170 to 290. The host stole 25 to 50% of the cores' time. Three of about 750 failed.

| test | what showed | cause |
| --- | --- | --- |
| `test_hosts_are_added_drained_and_lost_while_a_source_with_a_token_sends` | Frames took 20 s, and the status was not clean within 90 s. | Probably starved, as above. |
| `test_old_disks_are_their_cluster_only_if_most_hosts_have_them_or_by_order` | At its end, `halvard up` ignored SIGINT just after it had started. | Probably the run's own start: a shell's `&` has programs ignore that signal until they set a handler. |
| `test_hosts_that_a_refused_file_adds_run_no_doubles[True]` | Entries 0 and 1 of timing were in no archive. | **Not proven.** The test adds two hosts, and then stops and drops both at once. If those entries were first archived after the two had come, both copies may have been on them, which no promise covers. The logs do not say where they lay. |

## A crowded run of the first 57% of the process tests, just after pieces went to two copies

It ran 16 at once, beside the unit tests, the page's and compilers, at a load of 100 to 400. The host stole 18 to 52% of the cores' time. Ten of about 930 failed.

| test | what showed | cause |
| --- | --- | --- |
| `test_hosts_are_added_drained_and_lost_while_a_source_with_a_token_sends` | The status was clean while archived entries had one copy. | [A bug](clean-status-while-a-new-keeper-catches-up.md), fixed. |
| `test_a_log_node_returns_with_a_damaged_disk[wipe]` | No frames for 90 s. | [Two bugs](earlier-boot-stays-in-a-quorum.md), both fixed as far as the writer can know. |
| Three of `test_rolling_upgrade.py` | The command had not ended after 180 s. | Starved, most likely: the log nodes waited 140 to 158 s for a core, and ran for 10. |
| `test_runs_follow_each_other_at_any_pulse`, `test_a_backfill_that_full_disks_hold_up_is_abandoned_while_later_runs_come_and_go` | Frames took over 0.32 s, and a deletion over 90 s. | Not proven. Their own cores were over 40% stolen. |
| `test_runs_that_were_handed_on_are_recounted_after_a_host_is_lost_and_can_be_deleted`, `test_a_removed_instruments_data_leaves_a_drained_host_and_fills_an_empty_one` | The status lacked some processes' metrics. | They had not answered in time, and these tests take every process to have. |
| `test_a_scientist_finds_silicons_lattice_constant` | The guide's block with `normalised()` raised an error, while frames took 3 s. | **Not known,** since the harness dropped the error's text. It now shows it. Three more runs passed. |

## One of nine runs of `test_lost_stripe.py`, at a load of 145

With two copies, `halvard archive write-off` said that the log does not give the frames, and the roots kept taking over from each other since their bins did not commit.
The test stops two hosts for good, under 3 s apart, and counts on the streams having left the first meanwhile. The frames' stream still had copies on a lost host 25 s later.
It failed again in 2 of 12 runs at a load of about 80, and `halvard log list` showed the frames' stream recovering in both. In one the root said that an entry may have been saved, and that log-3 did not answer. In the other it said only that the stream was being opened.
So both lost log nodes were in one listed quorum, which no promise covers, and the status rightly asks for `halvard log give-up`. The list hides that, since it shows the segments' nodes and not the quorums.
A version of the test that gave that order when the status asked passed 18 of 18, of which one needed it. A second reader, a model, found it weaker, since streams that never leave the lost node could pass. So it was undone. The write-off's error blamed a cluster that was not running, and now points to the status.

**Why only this test.** We first tried to repeat it by killing two log nodes that all hosts knew. Every stream opened by itself: a node that leaves the file gets another host and an empty disk, which answers for it.
Here the survivors never read the file that adds log-3, so nothing will ever answer in its name. Pausing etcd around the two losses repeats it every time.

| idea | why, or why not |
| --- | --- |
| A writer tells the other members that it has left a silent one, which needs no etcd. | It could then never go back to that node while etcd is away. It also [ends a takeover on one fenced node](earlier-boot-stays-in-a-quorum.md), and two losses at once would still wait. Not built. |
| Recovery counts a member that it does not know as an empty disk. | A host that has yet to read the new file knows no better. With one disk lost, it would drop an entry that the new node has. Not built. |
| The write-off gives that node up. | Chosen. It already ends the archivers' wait for such a host, on the same word from the operator. |

**Fix.** `archive check` and `archive write-off` name each stream whose recovery has stood still for 5 s with a member that is not in the file. The write-off gives that member up, unless a host is silent or knows more log nodes.
The old test is unchanged, but would now pass though its streams never left the lost node. So `TwoLossesTest` requires that in simulation, and holds the wait too.
`test_a_write_off_opens_the_streams_that_wait_for_a_log_node_in_no_file` failed before the fix. The old test with etcd paused failed 3 runs of 3 before it, and none of 3 after.

## Once, in the independent check on eight hosts at a load of 90

After an upgrade from 0.4.0, the raise and a lost host, every process was killed and a log disk was emptied. The stores' status was then not clean within 60 s, and frames took 0.4 to 1.5 s. **Open.**
The run's record was lost, so its counts were never judged. The same seed, 9109, was clean in 5 s at a load of 35 to 60.

## A crowded round of 93 tests with stalls, at a load of 110

Eight of `test_proposals.py` failed, from one cause. While no frames came, a visitor's overview gave another proposal's run a rate of 0, where the manual says null. That told nothing of the run.
The first failure left that run going, and the other seven share its cluster. The rate is now null whenever the visitor sees no run.

## The test of adding an instrument, when the disk stalls

`halvard up` restarts a member of etcd whose elections keep failing, and the test then sees a changed pid. For a while it excused such a restart. A second reader found that weaker, so it was undone.

**Cause.** `halvard up` took a member for voting if it wrote to its log while none said that it had a leader. But a member answers no call while it syncs its database, and goes on logging proposals meanwhile.
So a stall could restart all three at once, under a leader that had never changed. The first failure kept no terms, so it is only likely to have been this.

| each sync delayed by, for 28 to 36 s | the members' term | restarted |
| --- | --- | --- |
| 1.2, 2.5, 3, 4 or 8 s, in all files | stayed 2 | no |
| 12 s in the database, with hardly any proposals | stayed 2 | no |
| 12 s in the database, while writers kept trying to swap | 4 after the restarts | all three |

**Fix.** It now reads the term from the member's log, and only a rise counts. The status call cannot give it, and etcd's metrics would need another port.
`test_etcd_is_not_restarted_while_a_stall_silences_it_and_its_leader_lasts` failed before the fix.

**What stays.** If elections really fail for 16 s, the members are still restarted, since etcd cannot change its timeout while it runs.

## The tests of `tests/cluster`, fourteen at once, at a load of 500

| test | cause | what was done |
| --- | --- | --- |
| `test_a_write_off_opens_the_streams_that_wait_for_a_log_node_in_no_file` | The write-off said that there was nothing to write off, while a stream waited. It asked etcd once, for a second, and took silence for no waiting stream. It also accepted a stale answer, and a member had just been replaced. Which of the two it met is not known. | It now asks for the latest state, for up to 10 s, and says so if etcd never answers. A new step of the test pauses etcd for 3 s, and failed before the fix. |
| `test_a_removed_instruments_data_leaves_a_drained_host_and_fills_an_empty_one` | The test added up a metric of a log node that had not answered the status in time. | It asks again until all have. |
| `test_a_host_whose_file_system_is_full_is_drained[snapshot]` | Before any fault, its generator could not join in 8 s. Each log node had waited over 20 s for a core and run for under 1, and two members of etcd did not answer. | Nothing. It was starved of cores. |

## The page's test of a visitor's sign-on

It required the old address once the visitor was signed in. But that address names another proposal's run as the newest, so the page rightly rewrites it when the list of runs comes. The test passed only if it looked before that.
It now records the addresses that follow the provider's, and requires the old one among them.

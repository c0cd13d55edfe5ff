# Tests that were changed after they had failed

A test that fails must not get other limits, timing or workload. If it is itself wrong, it is replaced by one as strict.
These changes were checked against that rule by a model that had not changed them. It read the tests, their history and the manual, and ran nothing.
So the last column is a forecast. Many of the changes landed together in a0b2067a, and are judged by what they add up to.

A weaker test is justified only if the promises or the manual allow what it now accepts. A known issue or a busy machine justifies nothing.

## Weaker, and not justified

Those that hide a fault of the product come first.

| test | what it no longer asks | what would put it back | would it pass? |
| --- | --- | --- | --- |
| `test_a_run_that_leaves_the_log_no_room_for_its_stop_is_deleted_in_two_steps` | That one deletion finishes the run. It cures the cluster up to twice, and may then pass or fail. Its totals are still checked. | Remove `open_bug` and the loop of cures, and require that the deletion succeeds. | Not reliably. About half of the tries under load [needed the cure](bugs/backlog-takes-the-freed-room.md). |
| `storm_main --racks`, which waits for a content log | That a rack may go just after a host has restarted. The manual says "at any moment". | Skip `await_clean_log` between strikes on odd seeds. | No. [An idle stream waits](one-rule-for-racks.md#the-storms), as after a power cut. |
| `chopped` in `test_slices.py` | That a motor's position is recorded once it has been steady for two windows. Twelve readings are left out, so that a root which gets many windows at once still does it. | Send the band's reading with every pulse again, and pause the roots until pulse 642 to make the case certain. | It does since [a rest outlasts a change of the leading root](bugs/motors-rest-begins-again.md). |
| `Flight.ARateIsWithinItsDoubtThoughStampsAreHeld` | That over 3,000 rates reach their doubt. The floor fell to 2,900 because a hold is rounded up, which the manual does not say. It then fell to 2,500 for holds through vetoes. The manual allows for those only if the first stamp has no earlier neutron, and the test tallies none. | Tally that stamp as the workers do, and ask for 3,000 again. | Probably not. It [finds 2,585](bugs/rates-outside-their-doubt.md), and found about 2,900 before. The doubts are too wide, not too narrow. |
| `check_doubt` in `test_together.py` | Any upper bound where a motor moved, and anywhere in a replay. A doubt of 1 passes, and the rate is then not compared. The manual says that a move widens the doubt, but also by how much. | Have `expected` add up what the manual's table allows for a move, and require that the doubt is no greater. | Not known. Only the floors of `Unrest.*` limit such doubts now. |
| `test_frames_keep_coming_during_a_pause` | That frames never freeze. It takes the median of 20 waits, so a freeze of a second passes. `OneFailure` bounds the longest wait, but only in simulation. | Keep the new checks, and again require 17 windows to arrive in the pause's first 2 s. | Yes, unless the machine is starved. |
| `storm_main --racks`, which waits for the first frames | That a rack may go before the first window. | On some seeds strike at once, and there allow the promised 5 s. | Yes. It took 2 s. |
| `test_six_log_nodes_have_time_for_twelve_small_instruments_at_once` | The whole time of a thread. It subtracts an estimate of the time at rest, [0.05 to 0.09](bugs/races-in-the-harness-and-its-tests.md) against a limit of 0.8. | Remove `at_rest`. Give all generators one `--start-at`, and measure from then until the last has ended. | On a quiet machine. It found 0.54 to 0.87 on a busy one. |
| The page's tests | That a cluster starts, or restarts, within 15 s. They allow 90 s. No promise bounds a start, so little is lost. | Remove `START_PATIENCE_MS`, or keep 15 s in one test of a start. | Yes, unless syncs stall. |

## Put back

These were weaker too. Each now asks what it had stopped asking, and passes.

| test | what it asks again |
| --- | --- |
| `test_a_run_says_that_its_times_of_flight_contradict_the_description` | The warning [outlasts a change of ingest](bugs/flight-warning-ends-with-its-ingest.md). |
| `Failover.ASourceThatLeavesJustAsEtcdStopsGoesBack`, beside the two tests without etcd | A live writer goes on, [also if its source was just leaving it](bugs/source-stays-with-a-standby-without-etcd.md). |
| `test_a_detectors_move_that_is_recorded_within_the_run_is_covered_by_the_doubt` | Exact counts and a rate within its doubt, where each reading comes with its pulse. The older test's readings come after all its pulses. |
| `test_runs_have_rates_within_their_doubts` | With a stride of 3, one case has the band's start change within a run. |
| "a sensor's slices are added in the dialog" in `maps.test.ts` | The two slices in which the beam begins have no rate, or one within its stated error. One had none, and the other was 6.7% low with an error of 8.6%. |
| `AfterTheNodesPortsWereFull.*` | All six seeds also run with every node on its own machine, and so fetch their events through the narrow ports. |
| `test_a_host_that_missed_a_change_learns_it_and_no_event_is_lost_meanwhile` | A root from before the change has died. If `status` gave no pid, nothing had been killed. |

## Weaker, and justified

| test | change | the words that allow it |
| --- | --- | --- |
| The two tests of an outwaited wrong watermark | They accept that its events are refused or set aside. | "Any other watermark is believed." Those events were never saved, and [the old test asked the impossible](bugs/wrong-watermark-is-believed.md). |
| `storm_main --racks` | It allows 1.5 s for complete frames while a rack is away. | During a fault, frames may be partial, and "are corrected within 5 seconds of recovery". |
| `storm_main --racks` | It spares each role's last host. | The work outlasts "the loss of any one rack", or of "any one host". |
| `storm_main --healing` | It prompts the archivers, and keeps its 20 s. No storm checks the unprompted time. | Events reach them "within 30 s while the instrument is idle". |
| `test_together.py` | A calm run was added, and only some run must have a rate. | "Above 0.1 there is no rate at all." |
| `test_a_file_outlasts_its_writer_and_is_never_seen_in_part` | It waits for a hidden `.partial` file to go. One that stays still fails it. | "Another joins in after 3 s if that one is silent or failing." |
| Requests of `test_gateway.py` and of the page's tests | They ask again after a 503. | "After a 503, try again." |
| `test_the_oldest_runs_go_early_for_room` | Each run's file is awaited. | "Runs with verified files go before their time, oldest first." |
| `test_a_preset_of_counts_leaves_out_masked_events` | The roots are paused while the last pulses are declared. | It stops "once a frame shows so many", which may be an earlier one. |

## As strict

| test | why |
| --- | --- |
| `test_six_log_nodes_have_time_for_twelve_instruments` | It has 200 workers and its first limit again, and must now pass. No test pins twelve that fall behind, as the README admits. |
| `Placement.FewArchivesMoveWhenHostsComeAndGo` | Spare stripes count again, under the old limits. Only the count of copies on a host leaves them out, since even traffic puts nothing in them. |
| `Places.HoldWhileTimingCatchesUpSlowly` | It asks for pulses within 2 again, with and without times. |
| `AnIngestThatHearsLateOfARestartTakesANewerSpool`, `ASpoolOfAnEarlierEraDoesNotEndIt` | A good spool is sent by itself again, and an old era's spool displaces no standby. |
| `AfterTheNodesPortsWereFull.*`, as to links within a machine | Those pass no port on a real machine either, and the limits are the same. A follower without shelves behind a full port is untested, but the old test had none. |
| `test_uncounted_events_that_lose_every_copy_are_written_off` | A shelf is a copy, so the log nodes' restart only makes its premise true. |
| `linkOf` in the page's tests | The page writes its address every 125 ms. The wait is a fixed 150 ms, and the same address is required. |
| `ARebuild.WaitsWhileABacklogIsWorkedOff` | The narrow ports make the backlog that it needs, and it asserts that there was one. |
| `test_a_silent_sensor_holds_up_only_its_own_histograms` | Its first readings could come later than the documented 30 windows. It expects the same totals, and one more. |
| Surveys that are tried again, such as `status` and `roll_call` | They make the same assertions, on an answer that has them. A process that misses one survey no longer fails a test by chance. |
| Set-ups that wait or are tried again, such as `load_among_tickets`, `play_until_trimmed` and `log_turned_over` | They make sure of what the test had left to luck, and no outcome is tried again. |
| `test_runs_follow_each_other_at_any_pulse` | Timing is held so that no cut passes before it is ordered. The cuts and the checks are the same. |
| The tests of waiting readings that first await the outcome | Only a saved reading is promised to outlast its source. |
| `test_a_recreated_topic_is_read_from_its_beginning_and_reported` | It had always waited for a provisional frame, and now says so. |
| The storms' judge | A source that a frame does not list now counts as not live. That passes only if it truly was lost or away. |

## A second check, of the changes up to 6bf92923

Another model, which had not made these changes, read each against the manual and ran what it could.

| test | verdict | what was done |
| --- | --- | --- |
| `Counts.EachKindOfDamageIsRefused` | Weaker. Stored parts may differ in size, but the refusal went for live ones too. A node's sum then hid a part that was too small from the root. | A node or merger refuses it again: `AnOutbox.SumsOnlyPiecesOfOneSize`. |
| `test_the_largest_ledgers_are_kept_whole` | The refusal at about 100,000 rightly went, since f716f8f8 took such histograms. But the higher limit had no test. | `Slices.OfTooManySourcesAreRefused`. |
| `test_a_run_stops_while_producers_are_idle_and_a_late_event_is_reported` | Its stray bytes became JSON, as the manual makes other bytes cost pulses. No test of a real bridge sent such bytes any more. | `test_a_run_stops_while_producers_are_idle_though_a_message_was_unreadable` does, and asks for the exact gap and counts. |
| `check_doubt` | Unchanged since the first check, and **still weaker**. A tenth of its pulses are vetoed, so we expect that the manual's allowance for a move would bound little there. We did not build it. | The test of a detector's move within a run now allows only the beam in flight at its ends: 0.025, and not 0.1. |
| `Flight.ARateIsWithinItsDoubtThoughStampsAreHeld` | The fall from 2,900 to 2,590 is justified: the test now tallies the first stamp, and the manual allows for holds through vetoes. The fall from 3,000, for rounding, is **still not**. | Nothing. We tried a readout that does hold through vetoes. Every rate was within its doubt, but only 1,743 reached it. |
| `test_under_a_band_a_rate_comes_with_its_doubt` | Justified. Its run grew from 31 pulses to 181, with the same assertions. With 31, one run in 20 had a doubt of 0.101, and over 0.1 "neither it nor the rate has a value". | |
| `test_the_step_before_a_restart_of_timing_is_not_counted_again`, `test_a_reading_that_is_given_again_is_exported_after_the_one_that_it_replaces` | As strict. While the bridge is away a start is now queued, so only `at` gives their runs the pulses that they are about. `test_a_run_that_is_started_while_the_bridge_is_away_has_none_of_its_backlog` has the start without it. | |
| `test_a_sliding_sum_loses_its_counts_as_the_ids_go_on_without_beam` | Justified, since a slow window may be published partial. It still asks for one exact first pulse, and now for the counts too. | |
| `test_a_source_outlasts_ingests_that_have_yet_to_learn_the_tokens` | As strict. It pauses the peers that now pass tokens on, and still requires over 20 refusals. | |
| `test_viewers_are_told_why_frames_stall` | Justified. It passes over a state that is still live and says that windows are partial, which promise 4 allows. The first state with another problem must still be the exact one. | |

## A third check, of the changes up to d93f7edd

A model that had made none of these changes read every assertion that was changed or removed since 6bf92923.

| test | verdict | what was done |
| --- | --- | --- |
| `test_late_events_that_newer_archives_have_deleted_stay_deleted` | **Weaker, and not justified.** It came to wait until the archives have the entry again, but "what they have deleted then stays deleted" allows no delay. | Without those waits, 2 runs of 4 exported the deleted events. See [that bug](bugs/restored-log-brings-deleted-events-back.md). |
| `check_doubt` | Unchanged, and still without an upper bound. That hid [a bug of replays](bugs/replay-under-a-bands-motor-has-no-rate.md). | Which of its windows lag depends on the machine, so tests with fixed moves now ask for the bound: `test_a_bands_move_widens_a_doubt_by_no_more_than_the_manual_allows` for a run, its slices and its periods, and that bug's tests for a replay. |
| `Flight.ARateIsWithinItsDoubtThoughStampsAreHeld` | Unchanged, and still below 3,000: 2,594 rates reach their doubt. Only a narrower doubt could put that back. | 3,946 come within 2% of it, which is how far its pulses differ and so the most that rounding adds. It now asks for 3,900 of those too. |
| `test_a_long_hold_by_half_of_a_bank_is_not_taken_for_its_habit` | It replaced no test, but a doubt of 1 passed. | It allows at most the hold's 10 pulses. The doubt is 7. |
| `ThePresent.InASilenceIsReachedThoughNoPulseEverFollows` | Justified. It now has a stop, and the next test has the other orders: "after 10 s of silence for a stop, and after 45 s for any other order". Those words came with the change, as the cost of a fix. | |
| `Resume.ANewBankGetsNoEventThatWasSavedAsUnknown` | It picks the former banks itself, so it would pass though the bridge did not. With `test_a_bank_that_is_added_under_a_bridge_is_live_only_with_its_events` it is as strict. | We took that choice out of the bridge, and the second test failed in 3 runs of 3. |
| `test_a_few_late_events_take_less_room_than_all_before_them`, in d93f7edd | As strict. It makes the same comparison, and waits longer for the growth that fails it. | |
| The time limit of `test_unattended.py`, in a3bc7df7 | As strict. It is the same 600 s unless a longer run is asked for. | |
| `ASlowSensor.*`, `SilentSensor.*`, `test_forged_receipts_list_nothing` and `test_a_wrapped_time_of_flight_makes_no_false_peak` | As strict. The old cases have the same limits, beside new ones. | |
| The set-ups of `test_lost_stripe.py` and `new_ingests_and_a_stalled_archive` | As strict. Their pauses only make their premises true. | |
| `silently_outdated`, and the other tests whose bugs were mended | Stricter. | |

The process tests that had been added were also run with stalled clients, slow sources, and processes paused for up to 3.5 s. All passed. Reading found one race.
If `reload` took over 10 s, the bridge of `test_a_bank_that_is_added_under_a_bridge_is_live_only_with_its_events` no longer waited for partitions without a pulse, and 4 events were rightly late.
A delay there repeated that. Each partition now has a pulse before any runs ahead, and it passes with the delay.

## A fourth check, of the changes from d93f7edd to ab82f64b

A model that had made none of these changes read every line of a test that was changed or removed.

| test | verdict |
| --- | --- |
| `test_large_frames_are_taken_over_and_outlast_the_logs_files`, in 34d4be48 | As strict about the data: both recounts must be exact, and it waits for 4 MB to be taken over, not 1. **Weaker about the share**, which may now come at any moment, and at two frames a second, not ten. Justified, since [frames are rightly copied while syncs are slow](bugs/archiver-stays-with-another-log-node.md). But it no longer notices if none is taken over at ten a second. A unit test has the reader's bug. |
| `test_late_events_that_newer_archives_have_deleted_stay_deleted`, in 760f8f39 | Stricter. It also exports just after the restore, before the waits that the third check refused, and from the log alone. |
| `test_a_restored_record_describes_the_newer_file_of_a_deleted_run`, in 4508664b | Stricter. It also asks for the file's size, no supplement, and a deletion that accepts the file. |
| `test_a_run_learns_of_a_long_backlog_that_is_refused_after_a_change_of_ingest`, in 454f98a6 | It now waits for the omission. Justified, since a finished run's record learns of it after the frame. No pulse is played meanwhile. |
| `test_a_start_at_a_gateway_that_has_missed_a_change_names_the_new_source`, in bf7f10ba | As strict. The same condition must now hold. |
| `test_hosts_are_rebooted_in_turn_and_none_is_taken_for_dead`, in 8deed4bb | **Weaker**, as it waits for the clean status. Justified, since a window may be late at any moment with beam on. No process may be dead or starting when `reboot` returns. |
| `test_a_later_reduction_heeds_a_late_reading` and `test_an_automatic_file_learns_of_a_late_reading_or_omission` | Stricter. They moved to `test_late_readings.py` and gained cases. The second waits for the new file, where it had taken two more runs. |
| `ASensor.IsDoubted*` | As strict. They ask another field for the same pulses. |
| `test_a_range_of_pulses_gets_the_note_of_a_sweeping_arm`, `test_clients_find_the_gateways_after_all_have_moved` and `test_a_long_hold_by_half_of_a_bank_is_not_taken_for_its_habit` | Stricter. |
| `end_chunks` in `test_saved_stays_saved.py` | The same steps, in two functions. |

## Tests that changed with format level 4 and the new Kafka bridge

Two models that had written none of the code compared old and new tests by reading. They found no changed seed. They judged the rest as strict or stricter, and these as weaker:

| test | what was lost |
| --- | --- |
| Repeated messages across a stall, and `Twins` | Each partition now has a producer name of its own. That changes a fault test's workload, and hides [the bug of a shared name](bugs/kafka-producers-open-bugs.md#a-shared-name). It was undone with that bug's fix. |
| `Crashes` of the bridge | It no longer sends distinct ids. |
| The partition without a leader | It gained `disorder_ms = 100`, with the same assertions. |
| A quiet bridge | It passes with `give_up_ms = 200`, and does not check the default. |
| `Resume.RefusesWhatCouldLose...` | The refusal of changed settings moved to the bridge's loop, and no test of it was looked for. |
| Two bounds on the cursor's size | They rose from 500 to 600 bytes. |
| The memory of runs that wait | It allows the stated 1 GiB, where the expected failure asked for 256 MiB. |
| Edited banks | The edit is now in the ingests' hosts' file. One that is only in other hosts' files is not covered. |
| `ALaggingReadout` | It asserts more, but has 2 seeds for 8. Its last set-up was not seen to fail without the fix. On a running cluster, 17 kills left no live pulse short, where 0.4.0 left 12. |
| Three tests of processor time | Their loads and limits are the same, but they have left CI, and two now run alone. |

One change came later, and nobody else has checked it. The page's test of a curve now expects 100/101 for 1, as the process tests of curves do.

## A fifth check, of the changes from 86638c3c to 37aaddae

A model that had made none of these changes read every line of a test that was changed or removed. No seed had changed.

| test | verdict | what was done |
| --- | --- | --- |
| The transmission's case of 0.1 counts a bin, in 4550d297 | **Weaker, and not justified.** It was moved to 0.2 when it failed. | It is back, as [an open bug](bugs/weak-transmission-understates-its-error.md). |
| `test_the_loss_of_all_hosts_that_knew_of_a_stripe_is_reported`, in 48437af2 | **Weaker**, though unchanged. Its write-off now also frees streams that never left the lost log node. `TwoLossesTest` asks that only of one simulated writer with five entries. | `test_streams_leave_a_lost_log_node_in_no_file_and_then_need_no_order` asks it of every real stream. It waits for them, since no promise covers two losses in one quorum. |
| `AHotBankWithTwoCopies`, in 4013c816 | Its limits are stricter, but **one fault had changed**. With 40 nodes the old test struck the busiest relay. The new one struck the fullest port, which is another host. | Both are struck now, and both pass. |
| A reference of 40 over a background of 30, in ead6d6f0 | Justified. The expected failure asked for unbiased values in most draws, which [no estimator gave](dividing-by-few-counts.md). The manual now promises no value and a note. The new tests ask for values in 98% of strong cells. They do not judge the bias where under 1% of cells have a value, or 5% of lone ones. | We counted the empty cells of all the examples' curves. Only the diffractometer's lost any: 10 of 3,000, next to 475 that had no value anyway. |
| The storms' series under ASan, in bfb560bc | As strict. The filter leaves out just the two suites that had skipped themselves. | |
| The simulator's ports, in 4f0eb9e6 | **Kinder, and measured, but only for BBR.** See below. | |
| `test_a_replay_has_its_rate_though_the_band_has_a_motor`, seed 11 of `test_backlog.py` | Stricter. They must now pass. | |
| The rest | As strict. They follow new names, or gain cases. | |

### What the simulator's new ports hide

The short queue is what [the rig measured](port-turns-and-allowance.md), on machines that use BBR. Halvard keeps the system's choice, and Linux's default is CUBIC, which fills a port's buffer. No test has such a queue any more.
So we undid that one commit, and ran `backlog_main SEED --seconds 4 --during 0.5`. Seeds 57 and 91 were new. Each cell is the seconds until frames are live, of at most 25:

| | seed 0 | 2 | 11 | 57 | 91 |
| --- | --- | --- | --- | --- | --- |
| 86638c3c, with the old ports | 22.2 | no | no | no | no |
| 0c689820, with the old ports | 11.7 | no | 13.3 | 21.2 | no |
| 0c689820, with the new ports | 4.7 | no | 7.1 | no | 10.2 |

The product's changes gain by themselves: three seeds of five catch up, where one did, and both that must pass do so on the old ports too. The new ports about halve those two times, so the first and last rows must not be compared as the product's gain.
**Two seeds of five never catch up on either kind of port.**

We also ran 29 tests of full ports and backlogs on the old ports, with the two narrow series of storms. All that existed before passed. One new case of `FiveHosts` failed: it was live in time, but fetched 17.3% of its pieces' bytes, against a limit of a sixth.

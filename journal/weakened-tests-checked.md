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

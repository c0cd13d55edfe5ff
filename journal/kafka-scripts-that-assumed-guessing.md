# Old scripts that assumed the bridge's guessing

**Problem.** After [the bridge stopped guessing](kafka-producers.md), five scripts of earlier bugs no longer got through their set-up. Each could have hidden a regression, so each was run again as a copy with the least change that the new rules need.

| script | why it stopped | the copy | its result | the project's test |
| --- | --- | --- | --- | --- |
| `kafka-dropped-messages-stay-live` | It divides by the bank's charge, which is now 0. Its 4 s run drops the middle 2 s, and [a hole has a margin](kafka-odd-producers.md#a-hole-is-as-wide-as-the-declared-disorder) of 1 s on each side. The run lists that gap. | The run is 6 s long. | 16 counts/µAh, which is right, and a gap from pulse 60 to 301 | `test_dropped_messages_are_a_gap_and_repeats_count_once` |
| `idle_bridge_needs_expired_messages` | It waits for a silence of 10 s to close the last pulse. That now takes `give_up_ms`. | `give_up_ms = 5000` | The next bridge goes on. | `test_a_quiet_bridge_needs_none_of_the_messages_that_it_has_saved` |
| `recovered-run-loses-its-first-part` | Its producer falls silent at the stop, and it waits only 40 s for the run. | The producer sends 200 more pulses, with no events. | One run, with all 3,000 counts | `Runs.AnAbortIsTakenBackByAPromptRecoveryOrElseMarksItsRun` |
| `run-ignores-gps-times` | The same | The same | 300 pulses, 3,000 counts and 75 µAh, which are right | `test_a_facilitys_own_clock_ids_units_and_vetoes_are_followed` |
| `outage_during_stall_has_no_grace` | Once, one of the log nodes that it had paused was gone when it woke them. That did not come again in two runs, and its cause is not known. | Unchanged | All 35,400 counts, and none late | `test_an_outage_of_both_the_log_and_the_brokers_makes_no_event_late` |

The first four assert what was taken out on purpose: that a silence closes a pulse as live, or that a hole ends at its neighbours. None is a regression of the product, but a facility whose producers fall silent at each stop
meets the same wait, which the changelog and [the manual](../docs/reference/kafka.md#a-silent-producer) state.

The last had lost its tests with the rule that they checked, so it has a new one.

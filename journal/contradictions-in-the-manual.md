# Where the manual contradicted itself or the brief

A model listed the promises of f716f8f8 from the brief and the documents alone, without the source. It found 18 places where they disagreed.
The manual was then [rewritten](the-manual.md), and a model settled each place by reading the code and its tests. No cluster was run for this, and no code changed.

The rule was to correct the wrong sentence, but never to weaken one of the brief's promises. Where the product misses one, the promise stands, and
[the list of misses](../docs/reference/promises.md#where-they-are-missed) says when.

## The product misses a promise

| the disagreement | what the product does | verdict |
| --- | --- | --- |
| Every saved event counts in its window and in the run's totals, but late ones were said to be in neither. | They count in the run's [late part](late-part.md), and in no window or total. Events for whose time the Kafka bridge has no pulse are saved and tallied, but are in no bin (`test_events_with_a_time_far_in_the_future_are_saved_with_no_pulse`). | The miss is real. It cannot be mended without changing a complete frame, which the second promise forbids. The list of misses now has the events without a pulse too. The Kafka page said that late events are "in no histogram", which was out of date. |
| A complete frame has its pulses' readings, but marked ones are listed later, and the silence limit completes frames without them. | Both are so ([the first](bugs/earlier-value-within-a-marked-range.md), `test_a_run_ends_without_a_silent_source_whose_readings_are_then_late`). | The miss is real, and the list of misses lacked it. It is there now. |
| Frames come within 250 ms, but the list of misses left out a p99 of 262 to 301 ms while runs' files were written. | That figure is [an earlier one](automatic-files.md). The latest p99 is at most 129 ms. But reducing a run again on the same disk gives 299 to 407 ms. | The reduction is now in the list of misses. The other misses of the fourth promise stand. Nothing was measured anew. |
| Every miss is among the known issues, but late events were not. | The README still had no word of that miss. It has the wait for two log nodes among its limits. | Late events belong among the known issues. The sentence now names the limits too. |

## A sentence was wrong

| the disagreement | what the product does | what changed |
| --- | --- | --- |
| `up` refuses a replaced host, yet a replaced host starts as usual and is taken back. | It refuses neither. One that healing replaced is taken back. One that a newer facility file dropped runs nothing that has moved, and waits for a reload (`StrayWatch`). | The page on deploying tells the two apart. The status still says "replaced" of both, but its message for the second names the newer file. |
| The number of shares may not change, yet added workers get new shares. | Shares may change, unless a source's stripes would (`check_same_instrument`). | The table of what may change says that. |
| "Anything else" in an instrument may not change, yet a reload changes the band, `export`, retention, `silence_limit_s` and `shares_timing_clock`. | All of those change: the band as a part of the description, and the rest as `kProcessKeys`. | The table lists them. The page on instruments had the same error, as "any other edit is refused". |
| Deleting the window in which late events came may take them too, or they go with their own pulse "whenever they came". | They go with their own run. But a deletion spares those that come after its check (`test_a_deletion_takes_only_the_late_events_that_were_exported_or_named`). | The first sentence was already gone. The second said too much, and now has that exception. |
| An unmarked reading is in its own window and wall clocks have no effect, yet it may be in a neighbouring one, and timing's clock causes marks. | The exceptions are true. A wall clock also dates a reading that states its time, and places those of a source that shares timing's clock. | The page on readings names these cases. The unmarked neighbour breaks the second promise, and is in the list of misses (`OpenBugAreGivenIfPulsesTimesAreOffByUnderAPeriod`). |
| A silent sensor holds up only its own histograms, yet frames and runs wait for it. | Frames are partial, and runs do not finish. Other histograms go on counting, while those that go by the sensor wait (`WindowSorter`). | The page on reduction says both. |
| Ranges of pulses are summed at any age, unless `keep_frames_hours` is set. | Such a sum is refused once the bins have expired. | The pages on Python and the API have the exception. |
| `halvard send` had no key for a reading's text or alarm, though Python sends both through it. | It takes `text` and `alarm` (`reading_from`). | Both are listed. |

## Both sentences were true

| the disagreement | what the product does | what changed |
| --- | --- | --- |
| `archive check` wants two racks if there are several, but two racks are promised only with three or more. | These are two rules. With two racks, saving must go on while one is away (`CopyCount::enough`). The check asks for the safest that the cluster allows (`CopyCount::safest`). | The page on the archive says why the check is stricter. |
| `SENSOR=LOW:HIGH` includes its upper end for a gate, but not for a reduction. | That is so (`ValueRange::contains`, and `passes` in the reduction's sieve). A gate of `1:1` can thus name one state, and adjoining reductions share no pulse. | The page on reducing again now points the difference out. Making them alike would change the counts of released programs. |
| The brief asks for a merge tree, but by default roots gather straight from nodes. | Nodes add up their workers' sparse deltas, and roots the nodes'. That is a tree, and mergers add a level to it. It was [quicker without them](facility-test.md#stripes-and-mergers) on separate machines. | Nothing. |

## Already gone

| the disagreement | today |
| --- | --- |
| For an upgrade, sign every source off between runs, or let the run go on. | The changelog and the runbook both say to sign off for a full stop. Only `halvard upgrade`, from 0.4.0 on, keeps a run going. |
| Commands follow a moved gateway, but `halvard viewer` did not. | It asks where the gateway is now (`first_gateway_url`), and `tests/e2e/test_healing.py` checks that. |
| Readings beside the Kafka bridge get early pulses, or are estimated and never in force too soon. | Both pages say that they are estimated. |

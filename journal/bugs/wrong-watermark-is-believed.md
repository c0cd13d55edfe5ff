# A wrong watermark was believed if it was short

**Found by.** It is what the fix of [a longer leap](near_wrong_watermark.md) left.

**How it showed.** A bank closed 6 pulses by mistake, and its events of the first of them were refused. The same goes for 60 pulses,
if it sends nothing more until timing has passed them.

**Cause.** Leaps were held only against timing. Ingest sees that a window at a time, and a source may lag it, so 8 pulses were allowed.

**Fix.** A short leap is held against the source's own pace. If it closes 2 pulses more than the time since the source's last step explains,
it waits for the source's next pulse, for two periods. It is refused if that brings events of the pulses that it closed.

**Failed attempt.** At first a leap that the pace explained did not wait at all. An independent check of the tests, by a model, showed it believed after
0.3 s of quiet, with its events right behind it. It now waits 20 ms, as a long one does.

**Cost.** A program that plays empty pulses faster than time, and waits for each watermark's outcome, waits 40 ms for each leap of 2 to 8
pulses at 60 Hz. A source that closes several empty pulses at a time delays frames by 20 ms.

**What has no fix.** Take a bank that closes some pulses, and then sends nothing while their time passes. In one history they were empty. Their windows
must then be complete within 250 ms, and the run's totals final. In the other the watermark was wrong, and their events come an hour later. Ingest sees
the same until then, so it must close the windows in both, and a complete frame cannot gain events. The same goes for a watermark that is one
pulse too high, which is what every empty pulse sends: to wait for the next pulse would delay them all.

Saving such events as `late` unasked was weighed. They would be confirmed and yet be in no window, and a program that sends closed pulses again
would have them exported twice. So they are refused, which the source is told and the run tallies. A source that sends with `late` keeps them.
A spool now [sets them aside](../setting-aside.md), so that they can be sent once someone has looked.

The run of those pulses [says so](shut-out-events-leave-their-run-clean.md).

**Test.** `Admission.AShortWrongWatermarkIsRefusedHoweverFarItsSourceLagsTiming` and the two after it, and
`test_a_short_wrong_watermark_shuts_no_events_out`. The test that asked for an outwaited watermark to shut nothing out asked the impossible.
`test_a_wrong_watermark_that_is_outwaited_loses_no_spooled_events` and `test_a_source_without_a_spool_is_told_what_its_wrong_watermark_shut_out` replace it.

**Reclassified, not fixed.** What has no fix is now one of the promises' assumptions. `Assumed.AWrongWatermarkIsIdenticalToAnEmptyPulseUntilItsEventsCome` plays both histories, and finds the same entries at the same times.
It replaces the test that was expected to fail, which asked for the impossible.

# A wrong watermark is believed if it is short, or its source is silent long enough (open)

**Found by.** It is what the fix of [a longer leap](near_wrong_watermark.md) left.

**How it shows.** A bank closes 6 pulses by mistake, and its events of the first of them are refused. The same goes for 60 pulses,
if it sends nothing more until timing has passed them.

**Cause.** Ingest does not doubt a leap of up to 8 pulses. It holds a longer one only until its time has come, and after that nothing
tells it from a true watermark of pulses without events.

**Tried.** Nothing beyond that fix, whose file has the designs that were weighed.

**Test.** `test_a_wrong_watermark_that_is_short_or_outwaited_shuts_no_events_out`, which is expected to fail. It passes with a true watermark.

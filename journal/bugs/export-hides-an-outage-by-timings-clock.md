# An export hid a sensor's outage if timing's clock was ahead of the hosts'

**Found by** Independent test of recent fixes, by a model.

**How it showed** Timing kept TAI. A sensor read 300 K, was invalid for 3 s, and restated 300 K with its first time. The export gave all three that first time.

**Cause** The [fix before](export-shifts-all-later-readings.md) let a reading without a time give way back to when it was saved. That is by an ingest's clock, and the log is by timing's.

**Fix** The time of saving counts only among readings of one pulse. To those of later pulses a reading gives way by a second at most.

**Weighed, and not built** Measuring the offset between the clocks from timing's records. A backlog or a wild time would spoil it.

**Cost** A reading that is dated within a stop of timing, but has a later pulse than an undated one of that stop, gets its pulse's time.

**Test** `test_an_outage_is_kept_though_timings_clock_is_ahead`.

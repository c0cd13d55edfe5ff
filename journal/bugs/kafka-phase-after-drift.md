# With pulse skipping, a drifted source got the wrong phase

**Found by** Review of the manual's own limits, by a model.

**Cause** After each gap of a minute, periods were counted from `used_pulse_ns`, however old that was.

**Fix** They are counted from the bridge's own last pulse, so only the gap's drift matters. A pulse that lies over a quarter of a period from its expected time is reported, and noted in the run.

**What that left** A drift of about a whole period looks like none. Kafka's messages say nothing else of which pulses the choppers let through, so at a first start only a recent `used_pulse_ns` can.
A source that made 1,000 pulses in 1,001 periods sends the very same messages afterwards as one that made 1,001. Its present rate does not tell its past one either.

**Second fix** The description states the rate's tolerance. Once that times a stretch without messages exceeds a quarter of a period, the phase is in doubt. The default of 0.5% is what the bridge's check of the rate lets pass, so it allows only 50 periods.
Requiring the key would have stopped today's bridges, and a closer default would have been a guess.

Two siblings showed on the way. Gaps of under a minute were never judged, though at 0.05% a 60 Hz source drifts a whole period in 33 s. And the report was noted at one pulse, mostly outside any run, while the wrong phase lasted. Now each pulse has it.

With the default, no `used_pulse_ns` could be typed in soon enough. So one that the bridge has numbered, with no doubtful stretch since, is looked up instead of counted from.

**Test** `tests/kafka/phasing_test.cpp`.

# With pulse skipping, a drifted source got the wrong phase

**Found by** Review of the manual's own limits, by a model.

**Cause** After each gap of a minute, periods were counted from `used_pulse_ns`, however old that was.

**Fix** They are counted from the bridge's own last pulse, so only the gap's drift matters. A pulse that lies over a quarter of a period from its expected time is reported, and noted in the run.

**Still open** A drift of about a whole period looks like none. Kafka's messages say nothing else of which pulses the choppers let through, so at a first start only a recent `used_pulse_ns` can.
A source that made 1,000 pulses in 1,001 periods sends the very same messages afterwards as one that made 1,001. Its present rate does not tell its past one either.
`Assembler.OpenBugFindsOrDoubtsThePhaseAfterADriftOfAWholePeriod` is expected to fail.

**Test** `Assembler.KeepsThePhaseOfASourceThatHasDriftedAcrossALongSilence`, and `Assembler.ReportsAFirstPulseThatHasDriftedFromTheStatedOne`.

# A backlog's readings were placed by much later meetings

After the log had been paused for 78 s, `Places.HoldThroughAnOutageOfMorePulsesThanCanBeOpen` found an early reading listed two pulses late, where one is allowed.

Only the newest meeting of two clocks was kept, by the source and by the ingest. Over 75 s the allowed drift of 200 parts in a million is 15 ms, so
the range was nearly a pulse wider than it needed to be. The test failed once shared appends changed the timing of a backlog.

A batch that has waited long now goes with the meetings from when it was given, and the placer also uses those that timing had at the pulses which it is placing.
Any meeting gives true bounds, so more of them can only narrow a range. The two changes were not tried apart, but a trace showed that it was the sensor's meetings
that were 75 s too new. An ingest still keeps only the sensor's newest, so ranges stay wide if timing's backlog comes long after the sensor's.

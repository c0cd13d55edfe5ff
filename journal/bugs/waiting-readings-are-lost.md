# Without a spool, readings that wait for silent timing were lost (open for a kill)

**Found by.** Reading the code, during the fix of [a wider loss](timing-restart-drops-held-readings.md).

**How it showed.** Timing fell silent, and a source without a spool was given a reading. If an operator closed the source within 5 s
of the silence, the reading was refused. If it is killed, the reading is in doubt. No frame has it, and it was never confirmed.

**Cause.** A reading waits in its source's memory until timing has told of its time, or has stood for 5 s. A close waited only 0.5 s.

**Fix.** Once timing is overdue, a close waits until the source says that no reading is left, for up to 6.5 s. By then timing has
come back and placed them, or is taken to stand. A source that does not answer is closed after 1 s.

**Failed attempt.** The first form gave every source the whole 6.5 s. That also held up the close of a hung one, which is what the command is for.

**Cost.** `source close` of a live sensor takes up to 6.5 s in the first seconds of a silence of timing.

**Open: a kill.** Take two histories that are the same until the kill. In one, timing has stopped, and the reading belongs to the pulse
where it stands. In the other it is cut off, and its backlog will put the reading 60 pulses later. So no pulse can be saved before
the kill, and a wrong one would be in a complete frame for good. The reading can only be kept without a pulse, for the next life to place,
and that is what a spool does.

Keeping it in the stream's state instead was weighed, and not built. That state travels in every entry, so it would hold only a few seconds'
readings. The batch would be in the log with no outcome, and a life that resumes from a cursor would send it twice. A kill would still
lose whatever was on its way, as it does of every source.

**Test.** `Stamps.AreGivenBeforeTheirSourceIsClosedHoweverSoonAfterTimingFellSilent` and the two after it, and
`test_a_reading_that_waits_for_silent_timing_outlasts_its_source`, whose kill is expected to fail.

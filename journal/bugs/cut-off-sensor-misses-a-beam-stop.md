# A sensor that was cut off while timing stopped or jumped stamped its later readings wrongly

**Found by.** An independent check of clients' requests against the promises, by a model.

**How it showed.** Timing stood for 6 s during a cut of 14 s. 57 of 79 readings were off, by up to 361 pulses, and a
run's complete frames held readings that were taken with the beam off. After a jump they were 600,000 pulses early.

**Cause.** A source that returned got only the newest tick, and counted on from its last at the described rate. The
same happened to a spool's readings from an earlier life, and to a jump in timing's own backlog, whose tick has no time.

**Fix.** A source that opens with readings waiting asks for timing's history. Ingest reads the timing stream from the
source's watermark, and its first tick lists the pulses that were out of step. The readings are placed by those times.
While readings wait, a tick without a time is dated from the next.

**Found after it.** A simulated storm showed a new life misplacing readings over a break in timing's backlog, so the
first ticks are added to the history, and a jump at a window's end taken for a wrong time. An independent test, by a model,
showed one wrong time passing for a stop (`one-wrong-time-moves-readings`), and a stop's readings going to the pulse before
it (`cut-sensor-puts-beam-off-readings-in-the-run`). All four are fixed. One storm in 600 still failed, for [another cause](new-life-stamps-by-an-undated-tick.md).

**Weighed.** A history in each ingest's memory needs no read, but an ingest that restarted would give wrong answers.

**Cost.** The readings wait for that read. The window under way is still closed by the source's clock, so a reading
within one window of a break may be a window off. Timing that gives no times leaves nothing to go by.

**Test.** `StampsOverABreakInTiming` and the tests after it, in `tests/source/stamping_test.cpp`.

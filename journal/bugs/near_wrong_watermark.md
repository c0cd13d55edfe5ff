# One watermark 512 too high lost 8.5 s of events, and kept their charge

Filed as `sources/near_wrong_watermark`.

**Found by.** It was a known weakness. An independent test of sources, by a model, showed it.

**How it showed.** The next 512 batches were refused, and the run had 15,700 counts in 669 µAh.

**Cause.** Any watermark under 10 s ahead was believed at once.

**First fix.** One that leapt over 8 pulses past a running timing system waited 1 s, and was refused if the source went
on with the pulses that it closed. It was still believed after a second's silence, or if timing was silent or idle.

**Fix.** Silence bears nothing out. The watermark waits until its time has come, by timing or else by the clock, so the
wait ends even if timing never moves. Only a source that goes on beyond it, or signs off, ends the wait after 1 s.

An independent test of recent changes, by a model, then showed one in a backlog, which timing had passed by the time
that it came (`wrong-watermark-in-an-outage`). So any leap waits 20 ms, and is refused if events that it would shut out
are right behind it.

**Weighed.** Letting the watermark follow timing pulse by pulse would keep frames on time, but shut out the backlog of a
source that is only paused. Refusing it when timing stands would break programs that play a bank before its timing.

**Cost.** A true leap without `jump` waits up to 10 s, and its windows with it. If the source says nothing until all the
leap's time has passed, nothing can tell it from a true one. Leaps of up to 8 pulses have [a fix of their own](wrong-watermark-is-believed.md).

**Test.** `Admission.AWatermarkThatItsSourceGoesBackOnIsRefused` and `AWrongWatermarkIsNotBorneOutBySilence`, in
`tests/ingest/admission_test.cpp`, and one in `tests/e2e/test_doubtful_sources.py`.

# One watermark 512 too high lost 8.5 s of events, and kept their charge

**Found by.** It was a known weakness. An independent test of sources, by a model, showed it.

**How it showed.** The next 512 batches were refused, and the run had 15,700 counts in 669 µAh.

**Cause.** Any watermark under 10 s ahead was believed at once.

**Fix.** One that leaps over 8 pulses past a running timing system waits 1 s. It is refused if the source goes on with
the pulses that it closed.

**Cost.** A true leap takes up to 1 s longer. A wrong one is still believed if nothing follows it in that time, or
timing is silent.

**Test.** `Admission.AWatermarkThatItsSourceGoesBackOnIsRefused`, in `tests/ingest/admission_test.cpp`.
What is left is shown in `tests/e2e/test_doubtful_sources.py`.

# A life that never gave a cursor was credited with the time that it was dead

**Found by.** An independent test of recent changes to sources, by a model.

**How it showed.** A life with cursors crashed. 4 s later one without began with an empty pulse. It was live for 342
pulses, for at most 100, with no gap.

**Cause.** After a life with cursors, watermarks were believed until the new life proved to have none. The pulses were
closed by then.

**Weighed.** Always disbelieving such a watermark would invent a gap for a program that closes empty pulses before its
first cursor. Holding it until the life shows its kind would stop frames for a quiet source.

**Fix.** A first watermark that skips pulses without a cursor waits up to 1 s for the next batches. If they close a
pulse that has events and give no cursor, the life is not live for what it skipped.

**Failed attempt.** At first a life that showed nothing in that second was disbelieved too. An independent test of
recent changes, by a model, showed a program that did resume, and gave its cursor after 1.7 s. It got a gap, and
saved events of an open pulse left its histograms. That was worse, and was undone.

**What has no fix.** A life without cursors that closes no events in its first second is still believed. Take two lives that each
begin with the same watermark, and go on closing empty pulses until the run has finished. One resumed from its cursor and found
its input empty, and 8c0f843 promised it the whole charge. The other lost its input. They have sent the same bytes, and the final totals
must differ. Only the program can say which it is, by a cursor or a declared loss.

Holding the watermark until then would hang a quiet program that flushes. Noting whether the program read its cursor was weighed too: C++ and
`halvard send` hand over the whole standing, and in Python a line that logs it would change the counts.

Once such a life does prove to have no cursor, ingest now names the pulses in an omission, so the wrong charge is no longer silent.

## A life says whether it resumes

Since only the program knows, it now says so as it joins, and its liveness depends on no arrival time. The wait of 1 s and the omission are gone.

Requiring the statement would have stopped every program with cursors, and taking silence for no would have given them gaps. So silence is still taken for yes.
But the same rule that finds what a life loses by saying no is run for it, and those pulses are listed as `presumed` in the record that closes them.
They are listed even if the life gives a cursor at once, since a program can give cursors and still skip to the present.

**Cost.** A silent life without cursors whose events followed its watermark within a second used to get a gap. It now gets presumed pulses.

**Wrong guess.** The field in which a release kept the skipped pulses seemed free for the open ones that are in doubt. But a stored state has closed pulses there, and the guard against that
left some pulses neither lost nor listed. The property test found that in its 90th round.

**Test.** `ALifeThatDoesNotSay.HasEveryPulseListedThatItWouldLoseBySayingNo` and the five before it, in `tests/ingest/liveness_test.cpp`, and `tests/e2e/test_resuming.py`.

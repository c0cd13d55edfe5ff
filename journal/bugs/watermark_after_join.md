# A source was credited with time that it was dead, if it began with an empty pulse

Filed as `sources/watermark_after_join`.

**Found by.** It was a known weakness. An independent test of sources, by a model, showed it. Its scripts were
`watermark_after_join` and `crash_after_sign_off`. The project's storm of lives then found a third way.

**How it showed.** A monitor that joined, was killed and came back 4 s later was live for 316 pulses instead of 66.
With a spool, after a sign-off, it was 302 for 61. In the storm, a spooling monitor was live for pulses between its
join and its start.

**Cause.** A life that only joined was taken for none, so the next one's leaping watermark was believed. A cursor from
before the join still passed for a promise to resume. And a program with a spool cannot start at its standing.

**Fix.** Every new life after a join is a restart. A cursor from before the last join vouches for nothing. A spool
declares lost what a first watermark skips.

**Failed attempts.** The spool first doubted only watermarks from before it had joined. The storm showed that a join
may lie a window back even then.

**Cost.** A quiet source loses the empty pulses of its first watermark in those cases. No events leave a histogram.
Stored runs are not judged anew.

**Test.** `ALifeThatOnlyJoinedVouchesForNothing`, of `Liveness` and of `Spooling`,
`Spooling.AFirstWatermarkVouchesForNothing`, and `tests/source/lives_storm_test.cpp`.

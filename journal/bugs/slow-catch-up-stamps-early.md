# Readings were stamped early while timing caught up slowly

**Found by.** An independent test of recent changes to sources, by a model.

**How it showed.** Timing sent a backlog of 3 s at 1.25 times the pulse rate. Of 160 readings, 130 were over 12 pulses
early.

**Cause.** Ticks that gained under 150 ms in 500 ms were taken for no backlog, and their lateness for an error of
their dates.

**Fix.** A gain of 15 ms marks a backlog. Where timing's times and the local clock agree that ticks are late, they
must gain nothing for ten spans.

**Cost.** A backlog that gains under 3% is still taken for the present, or under 0.3% where the clocks agree.

**Test.** `Stamps.HoldWhileTimingCatchesUpSlowly`, in `tests/source/stamping_test.cpp`.

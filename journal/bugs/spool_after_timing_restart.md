# A spool's events from before a restart of timing were counted in the new era

Filed as `sources/spool_after_timing_restart`.

**Found by.** It was a known weakness. An independent test of sources, by a model, showed it.

**How it showed.** A run of 1,790 events held 60,600.

**Cause.** Neither the spool nor the standing knew of eras.

**Fix.** The standing gives the era, and the spool notes it at each join. A spool with batches of another era is
refused, and they are kept.

That left out batches that no life had joined with, and spools that 8c0f843 wrote last. The standing now also says how
long ago timing was restarted, and such a spool is refused if its oldest batch is older. One of 8c0f843 is dated by its
oldest file. A restart that 8c0f843 made counts as made at the upgrade, for sources that have not joined since.

**Failed attempt.** Comparing wall clocks' times failed in the simulator, where each process's clock is wrong by its
own amount. So ages travel, not times. A spool keeps one clock until its machine boots, and an ingest that saw the
restart goes by its own. At first it took the moment of reading, so one that had been paused refused a newer spool
(`late-ingest-refuses-new-spool`, from an independent test by a model). It now dates the restart by the promptest of
the records that it has lately read.

**Cost.** The wall clocks still decide after a reboot of the source's machine, or of every ingest. Spools should be
emptied before an upgrade from 8c0f843, if timing was restarted since their sources last joined.

**Test.** `Spooling.ASpoolFromBeforeARestartOfTimingIsRefusedAndKept`, `ASpoolThatHasNeverJoinedStaysOutOfTheNextEra` and
`ASpoolOfTheLastReleaseStaysOutOfTheNextEra`, in `tests/source/spooling_test.cpp`, and one in `tests/e2e/test_doubtful_sources.py`.

## After a boot with a slow clock

The spool took its clock anew at a boot, and kept it even if the machine's was then put right. Its batches seemed younger
than they were, or not yet made.

**Fix.** The identity notes which life took the clock, and when (two appended fields). Batches of earlier lives must be older
than that. If the clock says otherwise, their age is unknown, and the spool is refused and kept. They are dated by the machine's
present clock if that is later, so setting it is enough to have a good spool sent.

**Cost.** A good spool that never joined waits for such a clock to be set, if timing has ever been restarted.

**Test.** `Spooling.AnOldSpoolStaysOutOfTheNextEraAfterABootWithASlowClock`, `AnOldSpoolStaysOutOfTheNextEraOnceASlowClockIsPutRight`
and `ANewSpoolIsSent*`. The earlier test of the open bug moved the kept offset, as no boot does. The second of these has that state.

**What that left.** A clock that is still wrong at the join, and had lost less than the oldest batch's age when the spool was opened:
`Spooling.OpenBugAnOldSpoolStaysOutOfTheNextEraThoughTheClockLostLessThanItsTimeOff`. The spool, the machine's clock and the standing are then
the same as for a newer spool, a shorter stop and a right clock. These were weighed, and not built:

- Refusing every such spool after a boot would strand the good ones, in the power cut that a spool is for.
- Asking an ingest for the time trusts the old boot's clock against another machine's, which is the failed attempt above.
- The machine's uptime bounds the age more tightly, but not for a spool that was moved, or a container with its own boot ID.

## The end of dating

None of those is needed once the spool may say that it does not know. It now [sets such batches aside](../setting-aside.md), and no wall clock has a say.
`tests/source/setting_aside_test.cpp` replaces the tests that are named above.

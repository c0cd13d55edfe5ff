# A spool's events from before a restart of timing were counted in the new era

**Found by.** It was a known weakness. An independent test of sources, by a model, showed it.

**How it showed.** A run of 1,790 events held 60,600.

**Cause.** Neither the spool nor the standing knew of eras.

**Fix.** The standing gives the era, and the spool notes it at each join. A spool with batches of another era is
refused, and they are kept.

**Cost.** A spool that 8c0f843 wrote last has no era, and nor have the batches of a life that never joined a new
spool. Those are still sent.

**Test.** `Spooling.ASpoolFromBeforeARestartOfTimingIsRefusedAndKept`, in `tests/source/spooling_test.cpp`.
What is left is shown in `tests/e2e/test_doubtful_sources.py`.

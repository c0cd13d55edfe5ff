# The page and the overview showed the full beam while it was off

**Found by.** Independent test of the connectors and clients, by a model.

**How it showed.** Timing closed its IDs and declared no pulses, and a sensor was read every 2 s. For a second after each reading,
the page and `/api/cluster` gave the beam and count rate from before.

**Cause.** A window of skipped IDs with a reading makes the instrument live, and adds no time. Both went back through
the windows for a second's worth, whatever their age.

**Fix.** Both leave out the windows from over a second before the newest.

**Cost.** None.

**Test.** `LiveStateTest.TheOverviewHasNoRatesWhileOnlySkippedIdsCome`, and for the page `web/tests/history.test.ts`.

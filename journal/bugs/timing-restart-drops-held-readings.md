# A restart of dead timing dropped every reading since its death

**Found by.** An independent test of recent changes to sources, by a model.

**How it showed.** All 80 readings were refused with "timing was restarted". With timing dead, a source with a timeout
of 3 s also had its one reading refused as it signed off. Both came in with the fix of `readings_in_an_outage`.

**Cause.** Readings wait in their source while timing is silent, and the end of the life gave them up.

**Fix.** When silent timing is restarted, ingest tells each connected source of sensors that timing is idle, and signs
it off 2 s later. A sign-off waits for silent timing for at most half of its limit.

An operator's `source close` counts as a flush, and [waits for connected sensors](waiting-readings-are-lost.md) if timing is silent.

**Cost.** The new era's first windows wait up to 2.5 s for sensors.

**Not fixed.** Without a spool, readings that wait are lost with a source that is killed, as any batch without an
outcome is. They are refused if it is cut off at the restart. Saving
them sooner means guessing their pulses, and a wrong one would be in a complete frame for good.

**Test.** `Stamps.AreGivenBeforeARestartOfDeadTimingEndsTheLife` and the three after it, in
`tests/source/stamping_test.cpp`.

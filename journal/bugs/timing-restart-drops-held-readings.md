# A restart of dead timing dropped every reading since its death

**Found by.** An independent test of recent changes to sources, by a model.

**How it showed.** All 80 readings were refused with "timing was restarted". With timing dead, a source with a timeout
of 3 s also had its one reading refused as it signed off. Both came in with the fix of `readings_in_an_outage`.

**Cause.** Readings wait in their source while timing is silent, and the end of the life gave them up.

**Fix.** When silent timing is restarted, ingest tells each connected source of sensors that timing is idle, and signs
it off 2 s later. A sign-off waits for silent timing for at most half of its limit.

**Cost.** The new era's first windows wait up to 2.5 s for sensors. Readings that wait are still given up,
unconfirmed, if their source is killed, is closed by an operator, is cut off at the restart, or closes with a limit
under about 6 s without signing off.

**Test.** `Stamps.AreGivenBeforeARestartOfDeadTimingEndsTheLife` and `AreGivenAtOnceToASignOffThatIsOutOfTime`, in
`tests/source/stamping_test.cpp`.

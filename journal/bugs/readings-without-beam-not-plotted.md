# The page plotted no reading while the beam was off

**Found by** Independent test of the connectors and clients, by a model, from reading.

**How it showed** The sensors' plots stood still at the last pulse. The same lead said that the CSV drops those readings, which
[another fix](clear-my-view-without-beam.md) had already mended.

**Cause** A window without pulses has no time, and the plots passed it over.

**Fix** One with readings is placed by its IDs from the window before, but no later than when it was closed.

**Cost** Nothing.

**Test** "without beam the counts age, and readings are plotted and saved", in `web/tests/beam-off.test.ts`. It checks the CSV too.

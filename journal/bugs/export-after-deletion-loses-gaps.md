# An export listed only 16 of a source's gaps

**Found by** Independent test of the clients and connectors, by a model.

**How it showed** A bank declared 30 losses in a run. After the run's deletion, `export --no-events` had 16
rows of `not_live_pulses`, and said nothing.

**Cause** Without the source's entries, the export fell back on the run's totals, which keep each source's 16
longest gaps. Timing's gaps always came from there, so they were cut short with no deletion too.

**Fix** Where the totals' list is full, the export lists the gaps again from the run's frames, which outlast
its events.

**On the way** The first form did this in the loading of a run, which would have made recounts depend on old
frames. The test's first form left single pulses undeclared, but those count as time, and are no gap.

**Cost** The export of a run with 16 or more gaps of one source reads the run's frames.

**Test** `test_every_gap_is_exported_also_after_a_deletion`.

# The Kafka bridge did not outlast a change of banks or monitors

**Found by** Independent test of the clients and connectors, by a model.

**How it showed** In three ways.

- After a bank was added or retired, the next bridge gave up every open pulse of every bank. With a slow producer that was half a run.
- After a monitor under `[names]` was retired, the old file was refused for naming it, and the new one for differing from the old.
- A publisher that ran alone gave a new bank another's charge, and ended when a bank was retired.

**Cause** A new bridge finishes its predecessor's step only if it comes to the same, and that was judged by one digest over all sources' numbers and events. The publisher listed charges by the banks that it had started with.

**Fix** A step that has lost no message is also finished if it numbers the same pulses and gives the same orders. Each source's own cursor says whether it saved all of its share, and which share that was.
Only a source that saved a part of a share that has since changed is not live for the rest of that one step. `[names]` may name a retired monitor. The publisher takes the banks from each picture.

**Cost** Three appended fields in the cursors.

**A second fix** If the last bridge had not stopped cleanly, its last step's events of a new bank were saved twice: as `unknown` by that bridge, and in the bank by the next.
The cursor now states its makeup, and a step is finished with that makeup's banks and monitors, so every source gets the share that it had. This holds for a retired bank too, and one that joins a source.
It costs one more field. The digests still serve for a step of an earlier release, or of a makeup that the bridge's `client.toml` does not know.

A test of that fix showed that a new bank was live from where it joined, also for open pulses whose events had gone to `unknown`. It now declares those lost.

Leaving a new source out of that step was not chosen. It would lose the events if the first detector had not saved them.

**Test** `test_open_pulses_outlast_a_change_of_banks_and_monitors`, `Resume.ASourceWhoseShareOfAStepHasChangedNeitherRepeatsNorHidesEvents`, the test after it, `Resume.ANewBankGetsNoEventThatWasSavedAsUnknown`, `Twins.*` and `DataArrays.*`.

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

**What is open** If the last bridge did not stop cleanly, its last step's events of a new bank may be saved twice. That bridge gave them to the first detector, as `unknown`.
The next one repeats the step, and gives them to the new bank's source, which has saved none of that step. They are late there if the bank came into force after their pulses.
`Resume.OpenBugANewBankGetsNoEventThatWasSavedAsUnknown` shows it.

Leaving a new source out of that step would lose the events if the first detector had not saved them, and would not help a bank that joins an existing source.
The cursor would have to say which banks a step was made with. That has not been tried.

**Test** `test_open_pulses_outlast_a_change_of_banks_and_monitors`, `Resume.ASourceWhoseShareOfAStepHasChangedNeitherRepeatsNorHidesEvents` and `DataArrays.*`.

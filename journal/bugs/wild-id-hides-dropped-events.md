# One wild ID took a full spool's dropped events out of `left_out`

**Found by.** An independent test of spools and sensors on a running cluster, by a model. The doubtful era was found by reading.

**How it showed.** The run tallied 525,000 of 1,325,000 dropped events.

**Cause.** All dropped batches shared one declaration. A wild ID got it refused, and only the lost pulses were declared again. Under a doubtful era, a declaration was neither sent nor kept.

**Fix.** A dropped batch that leaps begins a new declaration. The events of one that is not saved are tallied by the next batch.

**What stays.** A crash between the refusal and the next batch loses that tally, though not the lost pulses. A declaration that spans two runs tallies its events in the first:
an exact share would need a tally for each pulse, in a spool that has no room. Both runs have the right live pulses.

**Cost.** None.

**Test.** `Spooling.AWildIdAmongWhatDoesNotFitHidesNoneOfIt` and `SettingAside.WhatAFullSpoolDroppedBeforeARestartIsStillTallied`.

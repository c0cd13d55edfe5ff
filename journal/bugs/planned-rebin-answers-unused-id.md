# A planned rebin that changed nothing was answered with an id that never existed

**Found by.** Independent tests of runs and of clients' histories, each by a model, as a lead.

**How it showed.** `set_histogram` with the present bins and a later `at` returned a new id, and the histogram
kept its old one.

**Cause.** Only an order for the next pulse was compared with the settings before it was answered.

**Fix.** Any order is compared with the settings that it will find, as the plan stands. It is still planned, and
takes a new id if another rebin is put before it later.

**Cost.** None.

**Test.** `Commands.ThatPlanAnUnchangedRebinAreAnsweredWithTheBinningThatStays`.

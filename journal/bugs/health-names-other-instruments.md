# Health and metrics named other instruments to a token for one

**Found by.** A lead from an independent test, by a model.

**How it showed.** Such a token got the others' names, their sources' names, and figures such as their entries and archived bytes.

**Cause.** Only other instruments' own processes were left out. The shared ones report on every instrument.

**Fix.** Both answers pass through one filter, which drops those parts and figures. A shared process's problems stay, since they may explain the caller's own, with "another instrument" in place of a name.

**Cost.** Problems are plain sentences, so a name is recognised only in a path, after "of" or before a colon. Prometheus needs a token for every instrument to see every stream.

**Test.** `test_a_token_for_one_instrument_is_told_of_no_other` and `AWatchedPart.KeepsSharedProblemsWithoutOtherInstrumentsNames`.

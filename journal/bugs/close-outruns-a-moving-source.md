# `source close` gave up waiting readings if both ingests had been killed

**Found by.** A lead from reading the code, by a model. A simulated test then showed it.

**How it showed.** Readings waited for silent timing, and the ingests were killed just before or during the close. All were refused.

**Cause.** An ingest waited only for a source that was connected to it, and that it had seen timing fall silent for. A new one knew of neither.

**Fix.** Every close of joined sensors asks the source, and waits 1 s for one that is not there or moves.

**Cost.** Closing dead sensors takes 1 s. A live source with a released library never answers, and takes up to 7.5 s.

**Test.** `Stamps.AreGivenBeforeTheirSourceIsClosedThoughBothIngestsAreKilled`.

**Not followed up.** An independent test of this fix, by a model, once ran timing 9 s late. The close then saved 26 of 50 waiting readings, and the source was told that the rest were refused.

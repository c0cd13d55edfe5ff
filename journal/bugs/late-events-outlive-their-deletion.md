# A deleted run's late events stayed on the disks

**Found by.** An independent test that checked clients' records against the promises, by a model, from reading the code.
A simulated test confirmed it.

**How it showed.** Late events that came several chunks after their run had ended were still in both archives' files
after the run had been deleted. The manual says that they go with their own pulse, whenever they came.

**Cause.** A deletion's walk ended at the first chunk whose watermark had passed the run. Watermarks say nothing of
late events.

**Fix.** After those walks, one more goes on to the end of each source's own stream, and writes again the chunks that
have such events. It remembers which pulses each chunk has late events of. The run's tally of late events could not
guide it, since pulses outside runs have none.

**Cost.** Late events that an earlier release's deletion left go only when a later deletion's search passes them.
An archiver's first deletion after its start reads all later chunks of the sources' own streams, but not their
stripes. It frees the run's own room before that. Later deletions read only chunks that are new or that concern them.

**Test.** `LateDeletionTest.TheyGoWithTheirRunAndNoOthersDo` and `LaterChunksAreSearchedOnlyOnce`.

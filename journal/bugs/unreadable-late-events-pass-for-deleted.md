# Late events that could not be read passed for deleted ones

**Found by.** An independent test of retention, by a model, from reading the code. It was then reproduced in the simulator, by damaging one entry.

**How it showed.** If the pulses during which a late event came had been deleted, as events outside runs usually are, any failure to read it was taken for its deletion. The file's manifest then counted it as
`late_deleted`, the run counted as filed whole, and retention could delete an event that no file held.

**Cause.** `read_late` inferred a deletion from a shortfall and the list of deleted pulses. It never looked for the deletion itself.

**Fix.** An event counts as deleted only if its entry is there without its body, or if the search passed a mark that stands for deleted entries, or entries that are written off. A mark explains no event that has yet to be counted,
since deletions spare those and the files may simply not have them yet. A failure to read is an error unless every event was found all the same.

A recount that a deletion overtakes finds such entries in a run that it took for kept. It now says that the run's events have been deleted meanwhile, which was [the open complaint](recount-overtaken-by-a-deletion.md).

An exporter also used to write a file after waiting 10 s in vain for late events to be counted. That file listed events that its `late_part` lacked, and was never written again. The job now fails, and is tried again. No test covers that last change.

**Cost.** Between the two passes of a deletion an archive has a hole with no mark. An export that meets it before it has all its late events fails, and succeeds at the next try.

**Tests.** `DeletionTest.LateEventsThatCannotBeReadAreNotTakenForDeleted` and `DeletionTest.LateEventsThatWentWithTheirRunAreTakenForDeleted`.

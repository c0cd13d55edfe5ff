# An ingest that had missed a change of banks failed the new sources for good

**Found by** An independent test of cut links, by a model.

**How it showed** A host was cut off from the others, but not from the sources, while two banks were added. One new source could not join: "t has no source 'd'; did you mean 'a'?".
The other failed with the same words in mid-run, when its own ingest restarted, and the run had 6,000 of its 24,000 events.

**Cause** An ingest rejected a name by the makeup that it had started with, unless it had already read of a later one. A library takes a rejection as final, and drops its batches.

**Fix** Before it rejects a name, an ingest reads timing's stream to its end. If that has a later makeup, it closes the link. If it cannot reach the log, it does not answer, and the source turns to the other ingest.

**Cost** A misspelt name is rejected one round trip later. While the log is away, such a source fails only after its `connect_limit`.

**Left** Such an ingest may still refuse a command about a new source. That is an error to its giver, and loses nothing.

**Test** `AnAddedSource.IsNotFailedByAnIngestThatIsCutOffFromTheChange`.

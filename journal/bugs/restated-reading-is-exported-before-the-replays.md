# A run that began with a restarted bridge was exported with the replayed file's reading

**Found by** Independent test of the Kafka bridge, by a model.

**How it showed** Kafka had said 4 K for an hour. After a replay of a file of ten minutes ago at 300 K, the next live run's frames
said 4 K, but its export ended with 300 K.

**Cause** The bridge gives a displaced reading again with its first time. The export sorted by time alone, so the reading that was
replaced came last.

**Fix** In an export, a reading that is dated before the one that it replaces gets its pulse's time, whatever its source.

**Cost** Such a reading's own time is not in the export. A reading that is dated after the pulse of the next one still comes after it.

**Test** `test_a_reading_that_is_given_again_is_exported_after_the_one_that_it_replaces`.

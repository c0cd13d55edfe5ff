# After a restore, an expired run never finds its file

**Found by** An independent test of the operator's tools, by a model.

**How it showed** A cluster was backed up before a finished run had its file. The run got one and expired, and the backup was restored under the newer archives.
The record had only the false error "has more late events or doubts by now". Fetching the file gave a 404, and later late events got no supplement. The file is whole, and `export --only-late` gives the late events.

**Cause** By reading: the job sees the deletion and writes a file without events. `AutomaticFile::takes_over` throws, since the old file has more. Then the run is noted as deleted, so `job_for` never tries again.

**Fix** A deleted run's first job looks for a file with the run's label, and records the fullest. Late events that are not deleted then get a supplement.
If the archivers note a deletion on a record without a file, the note has `before_file`, and the run still gets that job.

**Not taken** A job for every deleted run without a file. Adding `export` to an old instrument would then have read all of those.

**Cost** The note has a new key. The recorded checksum is that of the file as it is found. If `archive delete` is interrupted before its own note, a run without a file gets one without events.

**Tests** `test_a_restored_record_names_the_file_that_came_after_the_backup` and `IsDueAfterADeletionOnlyIfThatWasFoundOutBeforeItHadOne`.

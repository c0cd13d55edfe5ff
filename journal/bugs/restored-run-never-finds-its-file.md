# After a restore, an expired run never finds its file

**Found by** An independent test of the operator's tools, by a model.

**How it showed** A cluster was backed up before a finished run had its file. The run got one and expired, and the backup was restored under the newer archives.
The record had only the false error "has more late events or doubts by now". Fetching the file gave a 404, and later late events got no supplement. The file is whole, and `export --only-late` gives the late events.

**Cause** By reading: the job sees the deletion and writes a file without events. `AutomaticFile::takes_over` throws, since the old file has more. Then the run is noted as deleted, so `job_for` never tries again.

**What is open** All of it. One fix was weighed by reading the code, and not built: let a first job use `find_first_with_all`, as [an amendment does](restored-record-misstates-a-deleted-runs-file.md).
That works only if the job ends before the note is written, since `record_outcome` drops its result afterwards. So `job_for` must also give a job to each deleted run that has no file, and record that it has looked.

**Test** `test_a_restored_record_names_the_file_that_came_after_the_backup`, which is expected to fail.

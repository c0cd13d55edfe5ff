# A run's automatic file did not learn of late doubts or omissions

**Found by.** An independent test of [a run's late doubts](late-reading-leaves-no-doubt.md), by a model.

**How it showed.** The run listed a doubt from a late reading, and its file stayed clean. So it did for events that a watermark had shut out.

**Cause.** A file counted as outdated only if it lacked late events.

**Fix.** A file's label, manifest and note have a number that rises with the run's late doubts and shut-out pulses. An exporter amends a file whose number is lower than its run's, as it does for late events,
and retention waits for that. A checksum of the doubts would not do, since a slow exporter could then replace a newer file.

**Cost.** Such a run's file is written once more, or gets a supplement. Runs without late doubts have the number 0, so an upgrade writes no file again.

**Test.** `test_an_automatic_file_learns_of_a_late_reading_or_omission`, `test_a_deleted_run_gets_a_supplement_for_each_late_reading` and `tests/catalogue/run_files_test.cpp`.
The first replaces a test that read the file before an exporter was due to write it again.

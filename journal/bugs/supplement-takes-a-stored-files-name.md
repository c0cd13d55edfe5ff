# An emptier supplement took the name of one on tape

**Found by.** A model that used the manual, with a command that moves each file to a folder under its own name.

**How it showed.** A supplement with 3 late events went to tape, and those events were deleted. A result was then published, so the supplement was written again, with no events.
It got the same name, the record dropped the first one, and the command overwrote the only copy.

**Cause.** Only the file at a path protected that name. With `after_export_stores` the file may be gone.

**Fix.** The record protects it too. A new file takes no free name below that of the run's latest file, and takes that one only if it holds all of its events.

**What stays.** After a restore, the record may not know of a stored file. So the manual tells the command never to replace one that has another checksum.
A command that removes its file, and whose exporter dies before the success is recorded, leaves the run's events held until the file is put back. The status says so.

**Test.** `test_a_supplement_that_lacks_deleted_events_never_takes_the_name_of_one_on_tape`.

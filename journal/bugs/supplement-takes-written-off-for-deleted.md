# A supplement took written-off late events for deleted ones

**Found by.** An independent test of the fixes to deletions and exports, by a model. It showed 2 times of 2, and not without its trigger.

**How it shows.** Run 1 is filed and deleted, and then gains 777 late events while the folder for files is unavailable. Both copies of them are lost, and written off.
When the folder returns, the exporter writes an empty supplement, which counts as whole. If the copies are then restored, `archive delete --run 1` destroys all 777 without `--yes`.

**Cause.** `read_late` refused to go on without written-off events only if the run was not deleted. But a deletion spares the late events that come after it.

**Fix.** Written-off late events count as deleted only if an order of the run reaches over them, so that the archivers would delete them if a copy turned up. Otherwise the export fails, whatever the state of the run.
From reading, a mark also explained events that lay beyond the end of what the files had. It no longer does. No test shows that.

**Weighed and dropped.** Going by marks alone. An operator could then never end the exporter's complaint, since a hole gets no mark. Now deleting the run again, with a confirmation, ends it.

**Cost.** Until then, or until a copy is back, the run's later late events get no supplement either. They stay in the archive. A supplement that an earlier program wrote in this state still counts as whole.

**Test.** `test_written_off_late_events_of_a_deleted_run_do_not_pass_for_deleted`.

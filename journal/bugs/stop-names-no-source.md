# `run stop` did not say which source it waited for

**Found by.** `test_the_run_that_fills_every_disk_is_stopped_and_deleted_and_loses_no_event`, once, in repeated runs of all tests on a busy machine.

**How it showed.** Full disks held two banks back. `run stop --timeout 4` gave up without a word of that.

**Cause.** It took what is missing from the newest frame alone. Timing had already signed off, so that frame was the correction that completed an older window, and it lacked nothing.
The gateway's own diagnosis had not come within the 4 s.

**Fix.** It goes by the newest frame of a window that is still partial.

**Cost.** None.

**Test.** `test_a_stop_names_the_source_that_it_waits_for_though_the_last_frame_is_complete`.

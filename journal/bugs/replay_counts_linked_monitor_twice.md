# A monitor linked from another file counted twice

Filed as `connectors/replay_counts_linked_monitor_twice`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** An NXmonitor and an NXevent_data both linked to the fields of a second file. A replay gave
6,000 counts for 3,000.

**Cause.** Events were told apart by HDF5's file number, which changes each time that a linked file is opened.
Only detectors were checked for repeats.

**Fix.** Each linked file is kept open while the entry is walked. Two groups of one monitor with events in the
same pulse are refused, and `--events` chooses.

**Cost.** None.

**Test.** `test_a_monitor_that_is_linked_from_another_file_counts_once` and
`test_two_accounts_of_one_monitor_need_a_choice`, in `tests/nexus/test_fit.py`.

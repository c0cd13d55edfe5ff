# A loop over a histogram that was just added raised `RefusedError`

Filed as `clients/loop-after-new-histogram-is-refused`.

**Found by** Independent test of the API and the clients, by a model.

**How it showed** `set_histogram("fine")` and then `windows("fine")` got 404 in most tries.

**Cause** The command cuts the forming window, which is published just after the answer. That window has no
such histogram.

**Fix** Until a loop has yielded, it passes over a window that lacks the histogram, if the state has it in
force or planned. A misspelt name is still refused.

**Cost** Nothing.

**Test** `test_a_loop_over_a_new_histogram_begins_at_its_first_window` in `python/tests/test_waits.py`.

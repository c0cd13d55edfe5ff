# A 30 Hz file on a 60 Hz instrument got half its seconds

Filed as `inputs/replay-ignores-pulse-rate`.

**Found by.** An independent test of inputs that other software has misread, by a model.

**How it showed.** 10 s were replayed as 5.

**Cause.** Pulses were numbered at the file's rate, and seconds are worked out from the instrument's.

**Fix.** They are numbered at the instrument's, so a file at a whole fraction of it skips IDs. Any other rate
is refused. An export goes by the frequency that it states.

**Cost.** A file at an unrelated rate, or with no steady one, is no longer played.

**Test.** `test_a_slower_files_pulses_keep_their_seconds`, `test_a_file_of_another_rate_is_refused` and
`test_an_export_keeps_its_seconds_at_another_rate`, in `tests/nexus/test_pulse_reading.py`.

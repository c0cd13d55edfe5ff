# A skipped ID's window came after later ones, and had no picture

Filed as `runs/windows-out-of-order`.

Filed as `history/windows-out-of-order`.

Filed as `clients/windows-out-of-order`.

Also found as `skipped-window-has-no-picture`.

**Found by.** Three independent tests, of the Python client, of clients' histories and of runs, each by a
model.

**How it showed.** Timing skipped an ID for which a late bank had events. `windows()` yielded that window
after later ones, and asking for its picture later got 404.

**Cause.** Its first, partial frame was empty and so hidden. Viewers first met it as a correction, and a sum
that read the log took the range for settled without it.

**Fix.** A partial frame is never hidden (`partial-window-never-corrected.md`).

Showing those windows made `last:N` too short, since a gateway kept recent windows by their number. It now keeps
them by their time too (`test_a_sliding_sum_is_whole_though_skipped_ids_cut_its_windows_short`).

**Cost.** As there.

**Test.** `test_a_skipped_window_that_a_late_bank_fills_is_shown_in_order` in `tests/e2e/test_skipped_ids.py`.

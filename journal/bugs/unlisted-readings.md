# A complete frame listed 1 of its window's 4,200 readings

Filed as `limits/unlisted-readings`.

**Found by.** It was a known weakness. An independent test of limits, by a model, showed it far below the limit.

**How it showed.** An instrument described 64 sources of sensors, and one of them sent 4,200 readings in a window.
The frame was marked complete, and listed only the last.

**Cause.** A frame must fit one entry, so it lists at most 262,144 readings. Each described source got an equal part of
that, used or not. The promise of complete frames had been reworded to allow for it.

**Fix.** The limit holds for the frame as a whole. A frame that still cannot list them all is not marked complete: it is
served as written off, and names the source. The promise has its first wording again.

**Not done.** Past 262,144 readings in one window, only the export has them all. Refusing them at ingest would lose
readings, since a stretch that timing skips may be of any length. Serving them would need a read of the log for each such frame.
A higher limit only moves it: an entry holds 240 MiB, and each reading is in it twice.

**Cost.** A client that waits for `complete` alone never sees such a window, as with a write-off. A root may hold up to
the limit for each source.

**Test.** `tests/root/composer_readings_test.cpp`, and `test_a_frame_counts_the_readings_that_it_cannot_list_and_the_export_has_them`,
in `tests/e2e/test_gaps.py`.

# With long windows, the library's own stamps were refused as wild

Filed as `sources/long_window_refuses_readings`.

**Found by.** An independent test of sources, by a model.

**How it showed.** With windows of 16 s, 6 of 34 readings were refused.

**Cause.** Ingest sees timing move only by whole windows, and allowed 10 s beyond that.

**Fix.** It allows for the window under way as well.

**Cost.** An ID is suspect up to one window later.

**Test.** `Stamps.AreNotWildInWindowsOfOverTenSeconds`, in `tests/source/stamping_test.cpp`.

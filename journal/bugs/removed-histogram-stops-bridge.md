# Removing a published histogram kept the bridge from starting

**Found by.** An independent test of the connectors, by a model.

**How it showed.** After `histogram remove`, each start of the bridge exited, so no events were played.

**Cause.** The publisher took a missing histogram for a typing mistake, and its end ended the bridge. But histograms are live settings.

**Fix.** It logs an error with the nearest name, and goes on as a running publisher does.

**Cost.** A typing mistake no longer gives exit status 1.

**Test.** `test_a_missing_histogram_is_told_and_stops_nothing_else`, in `tests/kafka/test_bridge.py`. It replaces the case of `test_a_wrong_file_is_refused_with_its_line` that asked for the exit.

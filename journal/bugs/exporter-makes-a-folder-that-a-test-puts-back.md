# An exporter could make the folder that a test was putting back

**Found by.** Reading the tests of automatic files for races, by a model. No run has failed by itself.

**How it showed.** With a pause between two lines, `test_an_export_by_hand_does_not_end_a_runs_supplements` failed with "Directory not empty".

**Cause.** The test was wrong. It removed a file that blocked the exports' folder, and then renamed the real folder back. An exporter that tried in between made a new one.

**Fix.** `put_back` does it in one step, as another test did already. The assertions are the same.

**Cost.** None.

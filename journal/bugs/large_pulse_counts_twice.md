# Resuming as the manual says counted part of a large pulse twice

Filed as `sources/large_pulse_counts_twice`.

**Found by.** An independent test of sources, by a model.

**How it showed.** Each kill of a source with 8 M events a pulse added 4,194,304 counts.

**Cause.** `send_events` splits a large call, and only the last batch has the cursor and the watermark. The next life
made the whole call again.

**Fix.** The other batches are marked as continued. The stream's state keeps their checksums until the last is saved,
and the standing leaves them out. A later life's equal batch is acknowledged and not saved again. If none comes, the
pulse is not live. A cursor on every part would have skipped the unsent rest.

**Cost.** A field in a batch and in the stream's state. A program gains it once it is built with this library.

**Test.** `Liveness.ASplitCallThatIsMadeAgainCountsOnce`, in `tests/ingest/liveness_test.cpp`, and
`test_a_large_call_that_a_crash_cut_short_counts_once_when_it_is_made_again`, in `python/tests/test_source.py`.

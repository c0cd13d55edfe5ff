# An export gave a histogram pulses that it had left out

**Found by** Independent test of the connectors against faults that other facilities have reported, by a model.

**How it showed** A histogram of angles that lacked a moving arm's windows had the whole run's `good_frames` and `raw_frames`, beside the right charge.

**Cause** Only each source's exposure was narrowed to the histogram's slices, and the pulses were taken from the whole.

**Fix** `keep_only_sliced`, which pictures use as well, narrows the whole too. Besides, a reduction's `sources` no longer lists those that the run never had.

**Cost** None.

**Tests** `test_an_export_tells_when_a_motors_place_was_not_known` and `test_a_reduction_lists_no_source_that_came_after_its_run` in `tests/nexus/test_replayed_state.py`.

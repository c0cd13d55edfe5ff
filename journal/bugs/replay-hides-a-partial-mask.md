# A replay gave pixels that the file masks a rate that was too low

**Found by** Independent test of the connectors against faults that other facilities have reported, by a model.

**How it showed** A bank that was masked for half of a run had half its rate in the replay, unmarked. Pixels under a `pixel_mask` looked live and empty.

**Cause** The replay left such events out, and the cluster was never told why they were missing.

**Fix** The replay sends every event, and adds the file's mask to the instrument's for the same pulses. So the marks, the tallies and
the next export follow as in a live run. Each order names the masks' version, so that it replaces nobody else's. The code that withheld events is gone.

**On the way** Refusing such files would have broken most replays of other facilities' data. Planning the mask's return in advance would survive a kill,
but a plan cannot be withdrawn, and after an interrupt it would have overwritten a later mask.

**Cost** Such a replay needs the right to control, and refuses a mask of over 65,536 ranges. One that is killed leaves the mask in force, where it shows.

**Tests** `test_pixels_are_masked_for_the_same_pulses` and `test_a_replay_does_not_replace_a_mask_that_another_has_ordered` in `tests/nexus/test_replayed_state.py`,
and `test_an_interrupted_replay_ends_its_run_and_puts_the_mask_back` in `tests/nexus/test_replay.py`.

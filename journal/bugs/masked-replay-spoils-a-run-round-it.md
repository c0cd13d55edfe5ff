# A run that held replays of masked files had no rates

**Found by** Independent test of the fixes to replays, by a model.

**How it showed** A user's own run held two replays of a file with a `pixel_mask`, or one under a band. Its rates were NaN and its curves were refused,
though every pulse that counted had the same mask.

**Cause** The [fix that adds a file's mask to the instrument's](replay-hides-a-partial-mask.md) did so from the file's first pulse. The IDs between
the files, and those declared before an export, had the instrument's own mask, so the run had two.

**Fix** Without `--run`, the mask is ordered before anything is sent. The mask that the replay before put back is then in force for no ID.

**On the way** Only moving the order would have let a mask that was planned for one of the IDs in between replace the file's, unseen. So the order is
given again at the file's first pulse, where it is refused if the masks have changed. With `--run` there is no early order, since a refused start would have spoilt the run in progress.

**Cost** One more order for such a replay. A mask that is planned for before the file's first pulse still stops the replay, which the release played.

**Tests** `test_a_run_of_masked_replays_has_rates` and `test_a_mask_planned_for_before_a_replay_does_not_undo_the_files` in `tests/nexus/test_replayed_state.py`.

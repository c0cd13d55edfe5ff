# A corrected DIFC made an export unplayable

**Found by** Independent test of the changes to `replay`, by a model.

**How it showed** A bank had only a distance and a DIFC, which was corrected in a run. Its export was refused
as moving.

**Cause** An export makes up places for such a bank from its DIFC, and [the check for
movement](replay_ignores_moved_bank.md) compared those.

**Fix** The export notes such a bank's distance, and the check compares that.

**Cost** An export of 8c0f843 lacks the note, and cannot show that such a bank stood still. Export the run
again.

**Test** `test_a_new_difc_of_a_bank_with_only_a_distance_is_no_move` in `tests/nexus/test_fit.py`.

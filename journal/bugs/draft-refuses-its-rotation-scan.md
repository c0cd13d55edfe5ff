# The draft of a rotation scan's export refused that export

**Found by** Independent test of the fixes to replays, by a model.

**How it showed** `draft` said nothing, and the replay on its instrument stopped with "the goniometer's omega changes during the file's run".

**Cause** The draft took over `ub` and the first angles, but no motor. The [new check of the crystal](replay-ignores-the-files-energy.md) rightly refuses a fixed crystal for a run in which it turned.

**Fix** The draft leaves out a crystal that changes, and says so. It also runs the replay's check of the beam on what it wrote, and tells what a replay will stop at, such as an energy that changes.

**On the way** Exempting the crystal while no histogram goes by it would have let a later backfill or reduction bin the whole run by the first angles.

**Cost** To bin such a run by h, k and l, the user adds `ub` and the motors to the draft. A run whose energy changed still needs its motor or `--ignore-places`.

**Tests** `test_the_draft_of_a_rotation_scan_plays_it` and `test_a_draft_keeps_a_crystal_at_rest_and_tells_of_a_changing_energy` in `tests/nexus/test_replayed_state.py`.

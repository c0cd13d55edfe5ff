# Under a band, a replay counted the neutrons of vetoed pulses from before the run

**Found by** Independent test of the connectors against faults that other facilities have reported, by a model.

**How it showed** With `veto_mask = 1`, and vetoes only just before the run, a replay had 6,000 counts for 5,850.

**Cause** The instrument's veto mask was asked for only if one of the run's own pulses was vetoed. So the earlier ones got a bit that it does not veto.

**Fix** One function says whether a file vetoes anything, and includes the earlier pulses. The refusal under a veto mask of 0 uses it too.

**Cost** None.

**Test** `test_vetoes_from_before_the_run_hold_under_any_veto_mask` in `tests/nexus/test_replayed_state.py`.

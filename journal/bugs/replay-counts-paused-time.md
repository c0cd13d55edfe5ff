# A replay counted a run's paused and gated time

**Found by** Independent test of the connectors against faults that other facilities have reported, by a model.

**How it showed** A run of 5 s that was paused for 3 s had 2,400 counts in 2 s, and its replay had them in 5 s. Another facility's `pause` log, and
`--period`, gave too many seconds as well.

**Cause** The replay turned held pulses into vetoed ones, whose time counts. Nothing read an export's `holds`.

**Fix** A declared pulse may state that it was held, as a played reading states its mark, and the ingest adds that to the run's own holds.
The replay states it for an export's `holds`, a `pause` log, and the periods that were not chosen. Skipped IDs after a run's last pulse have no pulse
to carry that, so the export's `duration` says whether they counted.

**On the way** The first plan was to give orders to pause and resume. Only 32 can be planned, each takes a round trip, and periods may
change with every pulse. They would also have made gated pulses paused ones.

**Cost** The field `held` of a timing source's pulses, which was ignored, is now obeyed. An ingest of an earlier release still ignores it, and counts the time.
The replay keeps its veto bit on such pulses, so that their events and charge do not count there either.

**Tests** `test_paused_and_gated_pulses_are_no_time` and `test_skipped_ids_that_end_a_paused_run_are_no_time` in `tests/nexus/test_replayed_state.py`,
and `test_pulses_that_the_file_sets_aside_give_no_counts_or_charge` in `tests/nexus/test_counting.py`.

# A replay of an export lost the skipped IDs at the run's ends

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A run of 3.667 s was replayed as 3.333 s, and without its last readings.

**Cause.** IDs were numbered from the first declared pulse to the last. The export also dated IDs before the first declared pulse as if that were the run's first ID.

**Fix.** The ends come from `description_history`, and the pulse rate places readings there. A run that begins with skipped IDs is started at
a stated pulse. If they counted as time, one empty pulse goes before it.

**Wrong guess.** Numbering alone did not help at the start: a run with no stated start waits for a declared pulse, and skipped IDs count as time only after one.

**Cost.** That empty pulse, outside the run. Such a replay is refused while an earlier run is planned to go on past its start.

**Test.** `test_skipped_ids_at_the_ends_are_kept`, in `tests/nexus/test_round_trip.py`.

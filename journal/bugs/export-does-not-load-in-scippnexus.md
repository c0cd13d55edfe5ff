# An export with a `stated_time` did not load in scippnexus

**Found by** Independent test of the connectors against faults that other facilities have reported, by a model.

**How it showed** `scippnexus.load` raised `KeyError: 'stated'` for the whole file, once any reading's stated time could not be kept.

**Cause** scippnexus takes a field of an NXlog whose name ends in `_time` for the times of a further log. No test loaded a file that had this one.

**Fix** The dataset is called `stated_times`. A seeded test now loads exports with random mixes of features, and replays them.

**Cost** A script that reads the dataset needs the new name. Earlier files keep the old one, which a replay never read.

**Tests** `test_a_log_with_stated_times_loads_in_scippnexus` in `tests/nexus/test_replayed_state.py`, and `tests/nexus/test_random_trips.py`.

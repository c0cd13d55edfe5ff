# A replay binned an export by one geometry, though its bank had moved

Filed as `connectors/replay_ignores_moved_bank`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A bank went from 1 m to 3 m during a run. The replay of its export had a false peak.

**Cause.** Only `depends_on` chains were searched for movement, and not an export's `description_history`. Nor
were a file's places ever compared with the instrument's.

**Fix.** The history is read, for banks and monitors, by `replay` and `draft` alike. `fit.cpp` also refuses a
file whose places differ from the instrument's by 1% of the flight path, or by 1 degree. A new moderator
distance was at first taken for movement too, which refused ordinary corrections: a moderator does not move,
so that is only told.

**Cost.** A file whose own geometry is wrong needs `--ignore-places`. Places in a table that is not on the
replaying machine are not compared.

**Test.** `test_an_export_of_a_run_with_a_move_is_refused` and
`test_a_file_that_has_its_pixels_elsewhere_is_refused`, in `tests/nexus/test_fit.py`.

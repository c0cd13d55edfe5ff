# A sensor that was removed by a command broke replays

**Found by.** An independent test of the connectors, by a model. The case was rebuilt from a short description.

**How it showed.** The replay sent its readings, which were refused, and ended in mid-run. A sensor that was
added by a command got none.

**Cause.** It took the sensors from `client.toml`, which knows only the facility file's.

**Fix.** It asks a gateway for the present description.

**Cost.** A token that may only send cannot ask, and still goes by `client.toml`, with a note.

**Test.** `test_a_replay_goes_by_the_sensors_as_they_are_now`, in `tests/nexus/test_fit.py`.

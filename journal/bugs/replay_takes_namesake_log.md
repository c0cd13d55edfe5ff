# Of two logs with one name, a sensor got the first in the alphabet

Filed as `connectors/replay_takes_namesake_log`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** The sensor `temperature` had a chopper's 310 K for the sample's 4.2 K.

**Cause.** The bare name went to whichever log was met first.

**Fix.** Differing logs of one name all get their group's name before it. A sensor with the bare name stops
the replay, which lists the choices. Exact copies count as one log.

**Cost.** A description that was drafted from such a file needs that sensor renamed.

**Test.** `test_logs_of_one_name_need_their_groups_unless_they_are_copies`, in `tests/nexus/test_fit.py`.

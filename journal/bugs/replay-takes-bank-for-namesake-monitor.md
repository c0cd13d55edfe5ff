# A replay took a bank's events for those of a monitor of its name

**Found by.** An independent test of the connectors, by a model. The case was rebuilt from a short description.

**How it showed.** With a bank and a monitor both called `a`, the replay of an export had an empty image.

**Cause.** The link `a_events` lies beside the NXmonitor `a`, and that name outranked the NXdetector that
holds the events. `draft` dropped a monitor whose name a bank had taken.

**Fix.** A class outranks a name. In a draft, monitors get their names first, since a replay finds banks by
their ids.

**Cost.** None.

**Test.** `test_a_bank_is_not_taken_for_the_monitor_of_its_name`, in `tests/nexus/test_fit.py`.

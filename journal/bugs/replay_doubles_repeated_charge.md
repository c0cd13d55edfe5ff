# A repeated entry of the charge log doubled its pulse's charge

Filed as `connectors/replay_doubles_repeated_charge`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** 600 pulses of 1 uAh had 643 uAh.

**Cause.** Every entry was added to its pulse.

**Fix.** A pulse has one value. An entry with the same time and value counts once. A pulse with two different
ones has no known charge, and no source is live for it. Of several logs with the charge's name, the one in
`framelog` or `DASlogs` counts, or else the file is refused.

**Cost.** None.

**Test.** `test_each_pulse_gets_its_own_charge_once` and `test_a_pulse_with_two_charges_has_none`, in
`tests/nexus/test_pulse_reading.py`.

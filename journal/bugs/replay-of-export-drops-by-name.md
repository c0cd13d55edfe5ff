# A replay of an export left out banks and sensors by their names

**Found by.** An independent test of the connectors, by a model.

**How it showed.** Sensors called `pulse_charge` or `value`, and banks called `late_events` or `bank_error`, had no data in the replay.

**Cause.** The rules that recognise other facilities' groups by name were applied to exports too.

**Fix.** In an export, a group's class and place say what it is.

**Cost.** None.

**Test.** `test_no_name_is_left_out`, in `tests/nexus/test_round_trip.py`.

# A charge log that was stamped at the end of each period was shifted by a pulse

**Found by** Independent test of the connectors and clients, by a model.

**How it showed** 600 charges for 600 pulses, each stamped 15 ms late at 60 Hz, gave 359 uAh for 480, since
every fifth pulse was vetoed. 8c0f843 went by their order, and was right.

**Cause** Each stamp was nearest to the next pulse. The last even became a pulse of its own, so the log no
longer had one value for each.

**Fix** A log with as many values as pulses, whose stamps are all off by the same time, adds no pulses. If
they lie within their own pulses' periods it goes by order. If they are nearer to other pulses it has two
readings, and is refused.

**Cost** A log that really began some pulses late, and ended exactly as many late, is refused too.

**Test** `test_each_pulse_gets_its_own_charge_once` and
`test_a_charge_for_each_pulse_whose_times_are_whole_pulses_off_is_refused`, in
`tests/nexus/test_pulse_reading.py`.

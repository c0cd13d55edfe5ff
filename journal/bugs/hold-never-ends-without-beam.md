# A hold never ended while the beam was off

**Found by** Independent test of the clients and the Kafka bridge, by a model.

**How it showed** `wait_for_reading(hold=3)` timed out after 100 complete frames had shown 100 steady readings
over 20 s.

**Cause** Time was counted in declared pulses, and a bridge with a timing topic declares none without beam.

**Fix** Between two readings, time also counts as far as both the pulse IDs and the sensor's own clock have
gone on.

**On the way** IDs alone were [the bug before](hold-ends-at-a-timing-leap.md). The script's own clock was
considered, but it runs on while a backlog is read, so a leap would end a hold early again.

**Cost** Nothing.

**Test** `test_time_without_beam_is_held_as_far_as_ids_and_the_sensors_clock_agree` in
`python/tests/test_steady_readings.py`.

**Afterwards** The first version brought the leap's bug back, as its script showed. A reading that gives no time, in a
pulse that timing did not declare, has the time 0, so the next seemed decades later. Such a reading now measures
nothing: `test_a_reading_without_a_time_makes_no_leap_count`.

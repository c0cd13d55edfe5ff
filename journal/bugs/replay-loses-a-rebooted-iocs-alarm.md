# A replay lost an alarm that a rebooted IOC dated 1990

**Found by** Reading the code, after the same fault had shown in the Kafka bridge, by a model.

**How it showed** The last good value stood through the whole outage.

**Cause** Alarms were put in order of their own times.

**Fix** They count in the file's order, as connections' states do. One that steps back begins just after the value that the file lists before its own,
or else just after the alarm before it. Such an all-clear waits for the next value.

**Cost** The sensor has no value for longer than it truly lacked one.

**Test** `test_an_alarm_counts_in_the_files_order_though_its_clock_was_reset` in `tests/nexus/test_counting.py`.

# After a replay, the bridge's runs had the replayed file's readings

**Found by** Independent test of the clients and connectors, by a model.

**How it showed** Kafka repeated 4 K twice a second. After a replay of a file at 300 K, live frames and exports said 300 K.

**Cause** The bridge's cursor says which readings it has passed on, and it drops their repeats. Another program had replaced them since.

**Fix** A bridge that finds the sources at other pulses than it left them gives every sensor's last reading again, in its first
pulse. A sensor that Kafka has told nothing of gets no value.

**On the way** Passing on the next repeat would not do for a forwarder that sends only changes.

**Cost** Each sensor's last reading comes once more after a restart of timing too. The cursor has one more field and flag.

**Test** `test_another_programs_readings_do_not_stay_in_force`.

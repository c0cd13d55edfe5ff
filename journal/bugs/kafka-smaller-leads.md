# Smaller leads about the Kafka bridge

**Found by** Independent test of the connectors against other facilities' public reports, by a model.

**Fixed** A published sensor's axis had no unit, and every sliced histogram had a charge of NaN. They now have the axis's unit and each slice's charge: `test_a_published_ramp_has_its_sensors_unit_and_each_slices_charge`.

Under `[pixel_offsets]`, an id of 0 from a producer that counts from 1 was counted in the last pixel of the bank before. It is now `unknown`: `Dialects.AnIdOfZeroFromAProducerThatCountsFromOneIsInNoBank`.
An id beyond a producer's last cannot be told, since one producer may fill several banks.

Sources [stayed live after an unreadable message](kafka-unreadable-message-stays-live.md).

**Left** Minor and major alarms are not passed on. No value is wrong for it, and the manual does not offer them.

A recovery that comes after its abort has taken effect is a second run, and its record says so. Both runs are right, and one could only be made by opening a finished run again.

# The Kafka bridge converted to a sensor's former unit

**Found by** Independent test of the connectors against other facilities' public reports, by a model.

**How it showed** After a change from K to mK through the API, Kafka's 300 mK became 0.3 mK.

**Cause** The bridge went by `client.toml`, and stated no unit, so the ingest could not refuse. It took the stride and phase from there too.

**Fix** It starts from the sensors and band in force. It also states the unit of each value that it has converted. The ingest's refusal names the unit and the pulse, and the bridge goes on in that unit.
A un00 with no unit, which the forwarder sends when an update lacks one, no longer ends the conversion.

**On the way** Asking a gateway alone would not do. A token may lack `watch`, a running bridge would not hear, and only the ingest knows the pulse from which a change holds.
The description in force lacks planned sensors, so the file's are kept too.

**Cost** The bridge waits up to 15 s for a gateway at its start, and reads a refusal's text. One batch is refused for each change. A value that comes before any un00 is still taken
to be in the sensor's unit, as is a PV with no unit: nothing else is known of it, and many facilities send none.

**Test** `test_readings_are_converted_to_the_unit_that_is_in_force`, `test_a_stride_that_was_set_through_the_api_is_known_to_the_bridge`, and `Readings.KeepTheirUnitThroughAStatementOfNone`.

# A bridge that had lost its sensors to another program came back with that program's reading in force

**Found by** Independent test of the clients and connectors, by a model.

**How it showed** Kafka said 4 K. A script joined as the running bridge's source of sensors and sent 77 K. The bridge ended and was
started again, and frames said 77 K until the sensor next changed.

**Cause** The bridge knew of another program only by pulses beyond its own. It had saved more pulses before it found that it was ousted.

**Fix** The cursor of a source of sensors has the watermark at which the bridge left it. Another watermark, an open pulse or a foreign
cursor shows another program. That stays visible until timing's cursor has noted it.

**Weighed, and not built** Giving the readings again at every start would repeat them after each crash.

**Cost** The sources' cursor has one more field. After `source close`, readings may be given again though none were displaced.

**Test** `test_a_bridge_that_lost_its_sensors_to_another_program_gives_their_readings_again`.

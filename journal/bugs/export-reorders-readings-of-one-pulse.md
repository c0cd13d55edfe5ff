# An export had a sensor invalid for a run in which every frame had its value

**Found by** Independent test of the clients and connectors, by a model.

**How it showed** While timing stood, a sensor sent 300 K with a time, "not valid" without one, and 4.2 K with a time. Frames had 4.2 K in
force throughout the next run, and its export ended with NaN.

**Cause** The export sorted a pulse's readings by time, and frames go by the order of saving. A reading without a time has that of its
pulse, which during a stop is still to come. With beam it is before those of the pulse's other readings, which went wrong the other way.

**Fix** A pulse's readings keep the order of saving. One without a time is dated no later than the next, unless that is dated long before
it was saved. One that is still dated before the one that it replaces gets its pulse's time, or that one's.

**Weighed, and not built** Always moving a reading up to the one that it replaces, or that one back: a single wrong clock would then cost
all later, or all earlier, readings their times.

**Cost** Readings of one pulse that are sent in falling order of time lose their own times. One that is dated over a second after the pulse
of the next still comes after it.

**Test** `tests/nexus/test_reading_order.py`.

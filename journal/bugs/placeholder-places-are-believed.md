# Geometry that was filled in with zeros was believed

**Found by** Independent test of the connectors and clients, by a model, as a lead.

**How it showed** A detector whose `depends_on` was `.`, or whose distances were 0, was drafted at the sample.
`replay` refused such a file on its true instrument, which 8c0f843 did not.

**Cause** Any geometry that could be read was taken for real.

**Fix** A detector at the sample has no place, unless its offsets have three dimensions.

**Cost** Nothing.

**Test** `test_places_with_two_readings_are_left_out`, in `tests/nexus/test_places.py`.

# A run that Halvard starts beside the bridge begins before its order

**Found by** Suspected in an independent test of the connectors, by a model, and then reproduced.

**How it showed** With `disorder_ms = 1000`, a run that is ordered after 120 pulses begins at about the 60th. It may count pulses from before a move that the script waited for.

**Cause** An order takes effect at timing's first open pulse, and the bridge declares pulses `disorder_ms`, or a whole backlog, after they happen.

**Still open** The bridge could tell the ingest the newest pulse that it has seen. But stops and pauses must then be put off as much as starts, or a short run would end before it began, and they would wait for a bridge
that has stopped. It would not cover an unread backlog either. This was only designed, not built. A gate, or waiting for the bridge's own reading of the position, avoids it.

**Test** `test_a_run_that_halvard_starts_has_no_pulse_from_before_its_order`, which is expected to fail.

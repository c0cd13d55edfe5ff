# After a restart of timing, no Kafka bridge started again

**Found by** Independent test of the clients and connectors, by a model.

**How it showed** A bridge had numbered over 10 s of pulses. After `halvard timing restart`, each next bridge waited 60 s for
"the timing system to jump there", and exited.

**Cause** The bridge goes on with its old IDs in the new era. It moved the detectors there first, and ingest holds such a leap until
timing has made it. 8c0f843 hung only after a clean stop, since otherwise it sent its last step again. The tests restarted within 600 pulses.

**Fix** Timing closes the IDs up to there before any other source is sent anything.

**Cost** Nothing.

**Test** `test_a_bridge_that_is_far_ahead_goes_on_after_a_restart_of_timing`.

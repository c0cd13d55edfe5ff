# The EPICS bridge gave a dead probe's value again as new

**Found by** Independent test of EPICS and scans, by a model.

**Fix** It has one cause and one fix with [the steady PV](steady-pv-goes-stale.md).

**Test** `APv.ThatIsNoLongerProcessedGetsNoNewer`, and `test_a_steady_pv_is_read_again_only_while_its_record_is_processed`.

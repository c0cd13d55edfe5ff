# An export by hand ended a run's supplements

**Found by.** An independent test of retention, by a model.

**How it showed.** A run gained late events while the files' folder was away. It was exported by hand and deleted. Later late events got no supplement, and the status was clean.

**Cause.** The record had one place for a manifest, and the export by hand took it. The exporter then saw a deleted run with no file of its own, and had nothing to amend.

**Fix.** Exports by hand have two places of their own in the record. The rule that chose which manifest to keep is gone.

**Cost.** Two more fields in the catalogue's records. A record that had already lost its exporter's manifest does not get it back, and `halvard export --only-late` writes that run's late events.

**Test.** `test_an_export_by_hand_does_not_end_a_runs_supplements`.

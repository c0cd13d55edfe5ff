# `replay` refused a sparse file whose rate drifts

**Found by** Independent test of the connectors and clients, by a model, as a lead.

**How it showed** A file listed only its pulses with events, hundreds of periods apart, from a source that follows the mains
to 0.1%. `replay` said that its pulses did not fall on the instrument's.

**Cause** Every step had to be a whole number of one mean period, to a quarter of a period. Drift takes long steps further off.

**Fix** If that fails, the steps that 0.6% cannot take so far off decide, if there are ten. Longer ones are rounded.

**On the way** Accepting a file with fewer short steps would give right seconds, but would let another rate pass. It is still refused.

**Cost** A long step's count of empty pulses is only as good as the drift.

**Test** `test_a_sparse_file_may_drift_but_not_be_of_another_rate`.

# An export gave 0.3 K as 0.3 mK, if the unit changed while the beam was off

**Found by.** An independent test of the clients and connectors, by a model.

**How it showed.** With timing signed off, a thermometer sent 0.3, its unit went from K to mK by `halvard
reload`, and it sent 300. The export had both in mK.

**Cause.** While timing stands, readings go to the pulse where it stands, and a later change takes effect at
that same pulse. The export went by the pulse alone.

**Fix.** A reading has the description of its pulse, without the changes that were ordered to act at once
after it was saved. Both times are already in the records. The reading in force at a run's start is treated
likewise.

**Cost.** The export of a run whose description is not the first reads its timing stream once more. If
different hosts' ingests saved the reading and the order, their clocks must agree to better than the time
between the two.

**Test.** `test_a_reading_keeps_its_unit_if_that_changes_while_timing_stands`, in
`tests/nexus/test_export_faults.py`.

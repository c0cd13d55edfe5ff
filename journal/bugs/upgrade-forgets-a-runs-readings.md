# A run across an upgrade had the mean of its last part

**Found by.** An independent test of upgrades, by a model.

**How it showed.** A run had 240 pulses at 100 K under 14da856, and 60 at 200 K afterwards. Its mean, minimum and maximum were all 200, and a search for 199 to 201 K found it.

**Cause.** 14da856's frames have no sums of sensors. The run's sums began at the upgrade, as if the sensor had had no value before.

**Fix.** The frame state knows the pulse from which frames have sums, and a run that began before it gets none, like one that 14da856 finished. Old frames are known by a flag that they lack, and an old checkpoint by its number of fields.
Its readings are still in its frames and its file.

Summing the old frames' readings was not built. A checkpoint hides those frames from a root, and the frame state must be the same whether it comes from a checkpoint or from the frames.

**Cost.** One more field in checkpoints. A run that had already crossed an upgrade to f716f8f8 keeps the sums that it got.

**Tests.** `test_a_run_of_14da856_keeps_its_record_frames_and_bins` and `LargeCheckpoints.ARunThatIsUnderWayInOneOf14da856GetsNoSumsOfSensors`.

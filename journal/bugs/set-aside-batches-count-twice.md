# A repeated or interrupted `spool send` counted events twice

**Found by.** An independent test of spools and sensors on a running cluster, by a model.

**How it showed.** A program sent 20 shut-out batches twice. The command kept the copies, and saved them when it was repeated. After a command was interrupted, one that began at an earlier
pulse saved up to 88 of 3,000 batches again. From reading: a repeated `--group 1` meant what had been group 2.

**Cause.** Only the command's memory knew a copy. An earlier pulse made the ingest read its stream anew, but not as far as the batches that it had saved itself. Groups were numbered by their place in the list.

**Fix.** The record has the batch's checksum, and only the ingest judges repeats. A new survey must pass every late record. The file `aside.groups` keeps the groups' numbers.

**Cost.** A record has one more field. A batch needs `--new` if f716f8f8 saved another set-aside batch of its pulse, since that has no checksum.

**Test.** `SettingAside.ACopyIsKeptHoweverOftenItIsSent`, `SettingAside.EachBatchIsSavedOnceThroughAStormOfInterruptedCommands` and `test_a_repeated_command_means_the_same_group`.

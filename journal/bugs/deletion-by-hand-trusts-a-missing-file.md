# A deletion by hand trusted a file that was gone

**Found by.** A model that listed the known limits from the journal. [The earlier fix](deletion-trusts-an-old-export.md) had left it so on purpose, since files are often moved.

**How it showed.** A run's file was removed, or had a bit flipped. `halvard archive delete --run` without a terminal deleted the only copy of the events, and asked nothing.

**Cause.** The command believed the manifest in the run's record. Retention reads the file first, and the command did not.

**Fix.** Without `--yes` it reads each file on which its verdict rests, with retention's own check. A file that fails is left out, and the verdict is made again from the rest. So an export by hand
stands in for an exporter's file that is gone, and no file is read that does not matter. An export by 14da856 left no path or checksum, so it now vouches for nothing. Such runs get an automatic file
like any other, which also lets retention free them.

With `--yes` nothing is read. That option also deletes runs that were never exported, so a check could change nothing.

**Cost.** The command reads the whole file. A script that moves files away before it deletes their runs now needs `--yes`.

**Tests.** `test_a_deletion_by_hand_goes_unasked_only_while_a_file_is_intact` and `ExportCoverTest.OnlyFilesThatAreIntactCountAndEachIsReadOnce`.

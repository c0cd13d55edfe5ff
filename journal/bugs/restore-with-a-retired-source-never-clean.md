# After a restore, a retired source kept the status unclean for ever

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A bank was retired after a backup, and the cluster was restored under its newer archives. The archivers said for good that they had more entries of the bank's stripe than the log.

**Cause.** Undone entries are moved only once their stream goes on, so that starting the wrong log by mistake harms no archive. A sign-off is written to a source's stream, but never to its stripes.
The same held for any stripe that got no more pieces.

**Fix.** A stripe has also gone on once its source has a record that was taken later than the archive's last piece. The clock decides only when the entries move: that the log lacks them is known without it.
Moving them at once was the simpler choice, and would have lost the protection above.

**Cost.** None.

**Test.** `test_undone_pieces_are_set_aside_though_their_source_sends_no_more_events`.

# Frames lost while no root ran stopped the instrument for good

**Found by.** It was a known limit of the design. An independent test of restores, by a model, showed it.

**How it showed.** Both roots were paused in mid-beam and later killed, and two archivers lost their disks
meanwhile. No root led again, and `archive write-off` failed.

**Cause.** A root needs every frame since the last checkpoint, and so does the command. The log gave those up
like any other entries.

**Fix.** The frame stream's archivers ask the log nodes for the newest checkpoint's version, and release
nothing after it. Keeping a fixed number of frames would have pinned journal files of every idle instrument.

**Still open.** A full log releases them all the same, since only the archive frees it. Lost settings while no
ingest runs, which two tries did not show, and a lost calibration table, were not tried again.

**Cost.** Up to about 50 more frames of each instrument stay in the log.

**Test.** `EveryCopyLost.OfFramesLeavesTheLogThoseThatARootNeedsToStart`.
`OpenBugOfFramesLeavesAFullLogThoseThatARootNeedsToStart` shows the case of a full log.

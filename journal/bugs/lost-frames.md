# Frames lost while no root ran stopped the instrument for good

Filed as `restore/lost-frames`.

**Found by.** It was a known limit of the design. An independent test of restores, by a model, showed it.

**How it showed.** Both roots were paused in mid-beam and later killed, and two archivers lost their disks
meanwhile. No root led again, and `archive write-off` failed.

**Cause.** A root needs every frame since the last checkpoint, and so does the command. The log gave those up
like any other entries.

**Fix.** The frame stream's archivers ask the log nodes for the newest checkpoint's version, and release
nothing after it. Keeping a fixed number of frames would have pinned journal files of every idle instrument.

A full log at first released them all the same, since only the archive frees it. Now the archivers follow the frames
while it is full, and save checkpoints themselves.

**Weighed and dropped.** Waiting for the root's next checkpoint would hold sources back for as long as no root runs. Writing
the frames off would publish their windows a second time, and take back totals that viewers have seen.

**What it left.** A full log that got no checkpoint for 3 s [still released the frames](full-log-releases-frames.md).

**Cost.** Up to about 50 more frames of each instrument stay in the log. While it is full, the frames' archivers each hold the runs'
totals, and save them twice a second.

**Test.** `EveryCopyLost.OfFramesLeavesTheLogThoseThatARootNeedsToStart` and
`EveryCopyLost.OfFramesThatAFullLogGaveUpIsMadeUpForByACheckpoint`.

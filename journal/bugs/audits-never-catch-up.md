# After one pause, the audits of short runs never caught up

**Found by** Independent check of clients' requests against the promises, by a model.

**How it showed** During runs of 0.5 s, back to back, the nodes were paused for 8 s. Over the next 100 s the unaudited
runs grew from 46 to 134, and each root and gateway grew by 1 to 2.5 MB a second.

**Cause** A worker kept four ended runs. An auditor that was further behind had each run replayed, one at a time, with
a pass and a wait of 100 ms for each source. That took longer than a run, so it stayed behind.

**Fix** A worker keeps ended runs until they are asked for, up to 1,024 runs or 8 MiB a share. Any such limit can be
passed, and a restart loses them all, so the auditor also asks for up to 32 short runs at once, which one pass serves.

**Cost** That memory, while audits are behind.

**Test** `AScanOfShortRuns.IsAuditedFromWhatTheWorkersKeptWhileTheRootsWereAway` and
`AScanOfShortRuns.CatchesUpWithItsAuditsThoughTheWorkersLostTheirTotals`.

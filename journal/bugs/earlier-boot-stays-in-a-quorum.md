# A quorum went on naming a log node's earlier boot (partly open)

**Found by** One failure of `test_a_log_node_returns_with_a_damaged_disk[wipe]`, on a machine with a load of 210.

**How it showed** log-0 came back empty. Three seconds later log-1 was paused and the leading root killed. No frames came for the 90 s of the pause, and they resumed with log-1. Viewers were told that
`_summaries` "cannot be opened: its entry 401 may have been saved, and log-1 does not answer".

**Wrong guess** Pieces had just gone from three copies to two, so we suspected a piece that only log-1 had. The run had no pieces at all: its batches were small, and every log node's
`pieces_received_bytes_total` was 0. The rule of recovery had not changed since the last release.

**Cause** log-2 had not restarted, and log-0 answered. So that message can only mean that the chain still listed a quorum with log-0's earlier boot. A writer needs two swaps in etcd to drop one, and
goes on committing on the other two nodes meanwhile, so complete frames do not show that it has. etcd was slow: log-0 had waited 3.4 s for it at its start. The root died first. For all that its heir could know,
the earlier boot and log-1 had committed one more entry, so it was right to wait. The logs do not say which swap was missing.

**A second bug, found on the way** A node called itself rejoined as soon as *any* quorum named its present boot, which is after the first swap. So the status could be clean while a second loss
would still stop the stream. If the writer died between its swaps and none followed, the earlier boot stayed for good.

**Fix** Of the second bug only. A node has yet to rejoin while any quorum names another of its boots. Until then it reports a problem, and takes the stream over if its writer is silent.

**What stays** If a writer dies before both swaps are done, and a second node is away, the stream waits for that node. The status warns of it beforehand, but the process test strikes without looking at
the status, so it can fail again when etcd stalls. So can the other tests that call `lean_on` after a restart.

| idea | why not |
| --- | --- |
| The writer tells the other members from which entry on it sent the earlier boot nothing. Recovery then counts that boot as *absent* from there. | This needs no etcd, and would have ended this stall. It changes the rule that keeps saved entries, so it needs a new field, a level and a search of `model/log.pml`. Not built. |
| Call the node `starting` until it has rejoined. | That hides the wait and does not end it. Without etcd, a node that serves readers would be called `starting` for good. |
| Trust the new boot's word. | That is the planted bug `kTrustedEmptyDisk`, which loses saved entries. |

**Test** `RestartTest.ANodeHasNotRejoinedWhileItsEarlierBootIsListedToo` holds the fix. `RestartTest.OpenBugAStreamOpensThoughItsWriterCouldNotDropAnEarlierBoot` repeats the stall, with the same
message, and is expected to fail.

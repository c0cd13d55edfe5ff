# A quorum went on naming a log node's earlier boot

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

**Fix of the second** A node has yet to rejoin while any quorum names another of its boots. Until then it reports a problem, and takes the stream over if its writer is silent.

**Fix of the first** When a writer reaches a restarted node, it tells it which boot it last used there, and from which entry on it has sent that boot nothing. It never sends that boot more.
The new boot keeps this `Succession` in memory and gives it with its holdings. From that entry on, recovery takes the new boot's *absent* for the earlier one's. This needs no etcd.
It needs no level either: it is never stored, and a program that ignores it only waits as before.

| idea | why, or why not |
| --- | --- |
| The writer tells the *other* members, and recovery counts the earlier boot as absent on their word. | This was the plan. But a takeover could then end on one fenced node. If etcd has forgotten a later quorum too, that node may be the one that never heard of it. Today any two nodes that rule a quorum out include one that has. The model has no such fault, so this is by reasoning only. |
| The writer tells the new boot. | Chosen. Two boots that have forgotten nothing since the writer last used that node must still answer, and both are fenced. A second restart loses the word, which costs only the wait. |
| Call the node `starting` until it has rejoined. | That hides the wait and does not end it. Without etcd, a node that serves readers would be called `starting` for good. |
| Trust the new boot's word for every entry. | That is the planted bug `kTrustedEmptyDisk`, which loses saved entries. |

**Checks** `model/log.pml` lets every new boot answer from the earliest entry that a writer could name. It is safe in 43 M states with two restarts and two moves, and in 10 M with two entries.
Naming the commit point instead loses an entry (`BUG_SUCCESSION_FROM_COMMIT_POINT`). The log's simulation passed 3,000 seeds of each of its four kinds.
A first such run had passed on an object file from before the edit, which only the scripted test gave away.

**What stays** If the writer dies before it has reached the new boot, nobody knows what the earlier one was sent. With a second node away, the stream must wait for that node.
No rule of recovery can end that wait: the two nodes that answer look just as they would had the other two saved an entry, and the restarted one then been given an old disk.
The new boot would need proof that its disk has all that the earlier one acknowledged, such as a count of its syncs in memory that outlives the process. That was not built, and would not help after a power cut.

**Tests** In `RestartTest`: `ANodeHasNotRejoinedWhileItsEarlierBootIsListedToo`, `AStreamOpensThoughItsWriterCouldNotDropAnEarlierBoot` and `ANewBootDoesNotAnswerForWhatItsEarlierBootWasSent`.
`OpenBugAStreamOpensThoughItsWriterNeverReachedANewBoot` holds what stays.

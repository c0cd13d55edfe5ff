# After a power loss, two hosts of three do not resume (open)

Filed as `hosts/two-of-three-after-power-loss`.

**Found by** The project's own notes, and then shown by an independent test of changes of hosts, by a model.

**How it showed** Every process of three hosts was killed in a run, and two hosts came back. Nothing was saved
until `halvard log give-up` named the third.

**Cause** A restarted node's "absent from disk" rules an entry out only if all members say so.

**Why it stays** The log promises to bear one disk that comes back old or empty without saying so. Take two
pasts. In one, entry N was never sent. In the other, log-0 and log-2 acknowledged it, and log-0's disk has
gone back to just before. log-0 and log-1 hold the same bytes in both, so any rule that seals at N in the first
loses a saved entry in the second. A mark of a clean stop, or a count of starts kept in etcd, does not tell
them apart: a copy made during the last start has the same. Nothing was built. Only an operator can know that
the two disks are sound, and the order is how they say so.

These were looked at again, and fail too:

| idea | why not |
| --- | --- |
| Record the commit point in etcd. | The last entries are always newer than the record, unless every commit waits for etcd, whose loss writers must outlive. |
| Acknowledge only what three nodes hold. | Then one slow node delays every commit. A writer that falls back to two has a quorum of two, and the same doubt when one of those stays away. |
| Let the third node know of each commit first. | The same: a commit must not wait for it. |
| Let the two go on above a gap, and fill it when the third returns. | Readers take entries in order, so nothing would be shown, and a source could not be told what to send again. |
| Count etcd's disk as a witness of how old each log disk is. | It can show that a disk is from before its last start, or its last note in etcd. A disk that has lost only what came after that looks sound. |
| Ask the sources what was confirmed. | They lose power too, and have dropped what was confirmed. |

The wait is needless only if no disk ever goes back unseen, and the log does not assume that.

**What was mended** The order now reaches streams that have no writer, such as the list of runs. The status
says what it risks: with one silent node, a loss if a second disk has lost data too, and with two, that they
may hold the only copies. It used to name the command in both cases with no such word.

**Test** `UpkeepTest.AnOperatorCanGiveUpANodeThatARecoveryWaitsFor` holds the rule, and
`RestartTest.NoOrderIsAdvisedWithoutItsRisk` the advice.
`RestartTest.OpenBugTwoNodesOfThreeResumeAfterAPowerLoss` is expected to fail.

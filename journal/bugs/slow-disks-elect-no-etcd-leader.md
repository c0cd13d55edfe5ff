# On slow disks etcd elected no leader, so streams stayed closed

**Found by** A rerun of an earlier independent test of slow takeovers, by a model, on a busy machine.

**How it showed** Each of etcd's syncs was delayed by 400 ms, and both ingests were killed. Three of five streams were opened again. Timing's and one bank's said "etcd does not answer" for all of 60 s, and opened 0.2 s after the syncs were quick.
We saw it again in 1 of 40 tries. All three members were then `electing`, and no swap had been answered for 25 s.

**Cause** The old leader usually outlasts such disks. Once it is lost, no other is elected: a voter syncs before it answers, and the candidate begins a new term after 250 to 450 ms.

**Fix** `halvard up` looks at its members every 2 s. One whose logged term has risen in eight looks without a leader is losing elections, since a member that is cut off gets no pre-votes and begins no term.
It is restarted with a timeout of 3 s. Once all three have had a leader for ten minutes, they go back to 250 ms, a minute apart.

**On the way**

- We first blamed swaps that won after their call had given up, and are then made again. That happens, but only costs time.
- A longer timeout for good would slow every takeover that follows the loss of the leader's host.
- The first version watched the term in a member's status. A member that starts without a leader answers no call at all, so it saw nothing.
- The second counted any write to the log, and so [restarted members that were only stalled](failures-in-repeated-runs.md#the-test-of-adding-an-instrument-when-the-disk-stalls).

**Cost** One call to each member every 2 s. While members are patient, a lost leader takes 3 to 6 s to replace. Syncs of over about 6 s still elect none.

**Test** `test_etcd_elects_a_leader_though_each_sync_outlasts_an_election`, and `ElectionPace`. The way back to 250 ms has only the unit test.

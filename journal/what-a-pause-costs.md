# What a pause costs

## The problem

With two copies and wide ports, most pauses of a host [cost 110 to 140 ms](two-copies-against-the-release.md), where the release's longest wait of a run was about 125. On one machine, the worst window of `whole` had gone from about 17 ms to 44.

We added [traces](alternatives/trace-each-machine.patch) of every hedge, stand-in, new reader and takeover, and listed them for each slow window. All figures here are from ten cores of a machine whose other cores were overloaded.
The usual frame took 22 ms there in `whole` and 40 on the rig, against 13 and 27 on an idle machine. **So the traces show causes, but the waits compare badly.** No idle machine has timed these changes.

## Five waits in a row

| what the trace showed | cause | change |
| --- | --- | --- |
| Pieces were still sent to the paused host 50 ms after the first had come late. | A late piece makes its two keepers change places. If the second was the paused one, it became the relay. Only two copies have that rule. | The source doubts the host that it waits for, relay or not, until that answers an echo. |
| Each piece on its way waited a whole hedge, and the window waited for the last. | | They all go again with the first, if the host is silent and the path has room. |
| A stand-in's first window came 22 ms late, or twice that. | Its new readers, of the source and of timing, chose the paused log node. | A live reader that starts leaves a node that is silent for twice as long as two others took, and 2 ms more. |
| It still came 13 to 42 ms late, with no hedge at all. | A node behind a follower has no links to the log, and made them one handshake at a time. [The design](standing-in-by-hedge.md) had counted on those links, before there were followers. | The follower reads for stand-ins too. |
| A root's request reached one stand-in after 16 ms. | Two homes of one stripe have the same stand-in, and shared one spare link. | Each has its own. |

A sixth came at a pause's end. A leader that woke subscribed at its old frontier, unless it had read the new summaries within 50 ms. All 40 nodes then folded 2 s again, and live frames took 464 ms.
It now presumes that the other root has published all the while, and waits for that as in a backlog.

## Figures

`facility_test rig --seconds 45 --faults pause --seed 586817` has eight pauses. Each row is one run, and adds to the one above. All were exact. Waits are in ms.

| | from asking a stand-in to its delta: median; three quarters; nine tenths | frames' p99 | longest |
| --- | --- | --- | --- |
| Before | 10; 30; 40 | 681 | 853 |
| The first three changes | 13; 55; 111 | 350 | 464 |
| The waking leader | 7; 22; 41 | 160 | 254 |
| The follower, and the spare links | **4; 7; 10** | 142 | 242 |

The first column has about 80 requests in each run, and its last step is a real gain. The p99 follows the few times that the ten cores ran short, so it proves little. **The aim of 75 ms is missed.**
In one pause that began 40 ms before a close, the roots had the window's last record after 48 ms at first, and after 33 with the source's two changes. The first three changes were not timed apart.

## What is left

- **A pause's end now costs as much as its beginning, or more.** The woken host's archiver fetches 2 s of pieces, and its workers replay them. Everybody's pieces then come late, and hedges add to that. It made the 853 ms above.
  With `--slow 1` and the first three changes, the twelve slowest windows all came at the ends of two pauses, and the p99 was 405. So the slow host was not what set it.
- **The root's hedge still follows the source's.** If the record named the hosts that its source passed over, [stand-ins could begin sooner](one-bad-machine.md#the-root-learns-from-the-record-which-lost). By the traces that would save about 20 ms, in the third of all pauses that begin just before a close. It was not built.
- **A paused leader's host** cost 137 to 254 ms, in takeovers of the root and of ingest.
- With `--slow-source`, no source changed its ingest in 15 s, and the p99 was 122 ms. Nothing was changed for that.

## Two tests that follow chance

`test_backlog.py`'s seeds changed their outcomes with these changes. As first written, seed 0 was not live after 25 s, and seed 11 was. We then made the new remedies ask whether the path has room, as all others do.
With that, and without the follower's change, the same held. With both, seed 0 is live after 22 s and seed 11 is not, as before. That is [the overload that feeds itself](bugs/overload-feeds-itself.md), and no sign that anything is better or worse.

`ALeaderCutFromTheLogIsStillReplaced` took 1.64 s on one seed, where it allows 1.4, while pieces went again after a fixed silence of 15 ms. That is nothing where every disk is slow, so it is now half the hedge's wait, and the test passes.
But the other 19 seeds that we tried took 0.4 to 1.1 s, and 20 took 0.3 to 1.0 without the changes. So that may have been a rare long wait of the standby's, which we did not trace.

## One machine

With the default of one archiver that keeps everything, [a third of the events were written again](disk-budget.md#where-the-written-bytes-go). Now each stripe's pieces go to the two log nodes beside its archives. That only reorders its three keepers, so no archive moves.
`log-0` then takes every piece, as it did in the release. Three separate hosts keep their order, since their nodes would otherwise need a third copy, which costs the same.

| `whole --seconds 6`, in turn | bytes written an event | the worst window, ms | cores |
| --- | --- | --- | --- |
| The release | 10.55, 10.57, 10.58, 10.54 | 37, 116, 62, 111 | 2.50, 2.53, 2.76, 2.58 |
| Two copies, before | 9.49, 9.49, 9.67, 9.51 | 44, 33, 61, 39 | 2.29, 2.36, 2.45, 2.22 |
| **Pieces follow the archives** | 7.88, 7.39, 7.62, 7.63 | 91, 28, 262, 35 | 2.30, 2.24, 2.77, 2.19 |

The bytes repeat, but for third copies of late pieces. The aim was 7.2. The last two runs also had the first four changes above. The worst windows are mostly the machine's noise: in the runs with 91 and 262, a bare writer on that disk waited up to 43 and 53 ms. So **whether the second writing was what doubled that wait is still not proven.** With `archivers = 3`, which writes the same way, it was 17 and 22 ms on an idle machine.

A profile of `whole` found no cut worth making in the time that there was. Log nodes' main threads took 0.47 cores, their writes and syncs 0.28, and archivers' reading and checking 0.22. No function of ours had 1%.
Making files took 0.17, most of it in ext4's search for an inode that was not freed lately, on a disk where tests had just deleted many.

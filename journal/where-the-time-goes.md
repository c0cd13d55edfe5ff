# Where the time goes

## The question for separate machines

One machine cannot run the main job: twelve instruments at 40 M events/s need some 150 cores, and 48 disks and ports. The earlier figures at that size give each stage's
*latest* part only. So they cannot say whether all hosts are slow, or a few, or whether hosts mostly wait. Which is it, in each phase, and who is last? The answer decides what to speed up.
The smallest cluster that answers it is the job's own: 48 hosts and 12 machines for sources and viewers, for about a quarter of an hour.

## Method

The program is 69582fe8 with [four lines of tracing](alternatives/trace-each-machine.patch), written to memory. `tools/facility_test breakdown` makes the tables from a facility test's result files.
The job is at full size: 12 instruments, each with 200 workers on 40 nodes and 13 viewers, on 48 + 12 virtual machines of 8 cores, with TLS. Each run lasted 30 s, and had new seeds.
The machines' clocks were set to one of them before each run, and had drifted by under 4 ms by the next.

A window is the job's single request. For each window and phase we take the moment at which each machine had done all of its part, and from those the moments of half, 90% and the last.
The table gives each of these for the typical window and for the slowest 1%.

**These machines were noisy.** The median host lost 8 to 17% of its cores to its hypervisor, and the worst two thirds. Their network is a tunnel that takes 1.5 of their cores. Each figure is from one run.

## The limit

| how it is counted | p50 | p99 |
| --- | --- | --- |
| **The hardware's least.** A round trip takes 2.5 ms here. A piece goes to a relay, on to a second disk and back (1.5 trips), its list to ingest and the log and back to a reader (2), the delta to the root (0.5), the summary to the log and a gateway (1.5), and the frame to a viewer (0.5). That is 15 ms. Three syncs in a row add 3 ms, and sorting and folding a last pulse 3. | 21 ms | 21 ms |
| **The probe,** which only sends and syncs the same bytes, on these machines a minute earlier, with the same pauses. The median instrument, and the worst for p99. | 45 ms | 227 ms |
| **Halvard,** with a host paused for 2 s in every 5 | 64 ms | 4,169 ms |
| The same without the one instrument whose source's machine had lost 63% of its cores | 63 ms | 260 ms |

So the typical frame takes three times the hardware's least, and 1.4 times what a bare program gets. It takes 150 cores and 12.2 bytes an event on the network, where the probe takes 84 and 9.9.

## The table at 69582fe8

That run with pauses. Cells give the ms after the window's close, for the typical window / the slowest 1%. The first four columns of figures are of the 3,300 windows of eleven instruments, and the last includes the twelfth.

| phase | parts | half | 90% | last | tail: 90% to last | last, all twelve |
| --- | --- | --- | --- | --- | --- | --- |
| A bank's last pulse is sorted, and its sender has room | 9 sources | 1 / 5 | 3 / 10 | 3 / 10 | 0 / 0 | 3 / 1,512 |
| Its pieces are on two disks | 14 hosts | 12 / 25 | 19 / 38 | 23 / 62 | 3 / 35 | 23 / 1,857 |
| Its ingest has their list | 29 hosts' banks | 17 / 51 | 26 / 71 | 26 / 72 | 0 / 10 | 27 / 2,135 |
| A node has read the window | 29 hosts | 27 / 64 | 38 / 87 | 46 / 123 | 5 / 57 | 47 / 2,146 |
| It has folded the window | 29 hosts | 28 / 65 | 40 / 89 | 49 / 128 | 6 / 62 | 50 / 2,149 |
| A root has its delta | 29 hosts | 30 / 69 | 43 / 95 | 53 / 157 | 8 / 94 | 55 / 2,153 |
| A viewer has the frame | 12 viewers | 64 / 171 | 64 / 171 | 64 / 171 | 0 / 0 | 66 / 2,223 |
| And its picture | 12 viewers | 79 / 199 | 84 / 210 | 85 / 214 | 0 / 8 | 87 / 2,423 |

### Up to the 90%

The typical window has 90% of its deltas at a root after 43 ms. Those are differences of medians, so they add up only roughly.

| the window was | ms | share | measured by |
| --- | --- | --- | --- |
| being computed: sorted, then folded | 5 | 12% | The first and fifth phases |
| on a disk: its pieces' sync, at the 90th percentile of all syncs | 4 | 9% | Each log node's own clock. The median sync takes 1.0 ms. |
| being sent, or queued behind other pieces, on its way to two disks | 12 | 28% | The second phase, less the sync |
| waiting for coordination: receipts to ingest, the list's commit, and a node hearing of it and getting its pieces | 19 | 44% | The third and fourth phases |
| being sent to a root | 3 | 7% | The sixth phase |

Then the tail takes 10 ms, the frame's commit and delivery 11, and the picture 21 more. The machines themselves were mostly idle:

| over the whole run | the median host | the busiest | the probe's median host | the median source's machine |
| --- | --- | --- | --- | --- |
| Cores in programs | 13% | 21% | 5% | 11% |
| Cores in the kernel, mostly sending | 26% | 32% | 17% | 11% |
| Cores stolen by the hypervisor | 8% | 66% | 14% | 2% |
| Cores idle, as what is left | 53% | | 64% | 76% |
| Time in which some thread waited for a core | 21% | 39% | 13% | 8% |
| Disk busy; written | 37%; 118 MB/s | 59%; 144 MB/s | 29%; 177 MB/s | |
| In; out | 114; 93 MB/s | 161; 181 MB/s | 106; 72 MB/s | 13; 128 MB/s |
| **The busiest thread of Halvard,** for 10 s, stolen time included | **82% of a core** | **98%** | | |

Log nodes took 41 of the 82 cores that Halvard's own processes used, archivers 14, nodes 9 and workers 7. On the two hosts that we looked at, the busiest thread was the main thread of the largest process, which we take for the log node.

### Why the last were last

| cause | evidence |
| --- | --- |
| **A slower machine,** above all | How often a host was last at the root follows the cores stolen from it, with a rank correlation of 0.72 to 0.91 in the five runs. Five hosts of 48 were last in 29 to 46% of all windows. How often it was last to store follows its sync's time, with 0.51 to 0.77. |
| **A slow source's machine,** for the worst windows | All of the slowest 1% were of one instrument, in this run and in a later one without pauses. Its source's machine had lost 63% and 53% of its cores. Its pulses were offered seconds late, so the wait began before any host had them. The probe's sources lost up to 44%, and its worst p99 was 342 ms. |
| More work: hardly | The correlation of being last at the root with the bytes that a host received is -0.04 to 0.19. |
| A fault: little | Of the eleven instruments' slowest 34 windows, 29% were at a pause's beginning, as 23% of all windows are, and 3% at its end. But 26% were in the run's first 2 s, as 6% of all are. |
| Waiting for others | In 47% of those 34, the longest phase was a node getting the window, and in 29% the frame's commit and delivery. 14 of them were ended by a detour or a stand-in. |

## Pushed further

| run | the median instrument's p50 | the worst p99 | windows over 250 ms | what else showed |
| --- | --- | --- | --- | --- |
| Pauses, as above | 64 | 4,169 | 176 of 3,600 | One audit was still pending 12 s after the load. |
| No fault, the machines' first run | 98 | 4,921, and two not known | 161 of 3,000 | Three audits were pending. |
| No fault, later, with 17% stolen | 100 | 3,552 | 415 of 3,600 | The probe then had 51 and 342. |
| Pauses, and 80% in a bank that moves every 3 s | 132 | 1,896, and two not known | 577 of 3,000 | Six audits were pending. The tail at the root had a p99 of 1,003 ms. |
| No fault, 60 M events/s each, for 20 s | 122 | 1,140 | 270 of 2,400 | It kept up, at 172 cores. All the slowest windows were in the first 2 s. Eight audits were pending. |

No frame that was judged differed from its ledger. A pending audit has checked nothing, and only the third run had none. Where a figure is not known, the instrument's viewers had not finished when they were stopped, 12 s after the load, and left no record.
We had cut that wait from 30 s to save time, which was a mistake.

## What follows

- **Hosts mostly wait.** Folding is 3 ms of 64, and disks 4. The largest part is the chain from receipts through ingest and the log to a node, and then the log again for the frame. Fewer steps in a row would gain most at the median, which users do not need.
- **The tail is slow machines, not pauses.** A paused host is passed over. A host that is merely three times too slow stays a keeper and a folder, and is last for window after window. Its sending is taken from it (12 to 15 MB/s out on three of the four that were last most often), but not its receiving or folding.
- **One thread of each host is nearly full,** while half its cores are idle. That is why a host that loses a third of its cores falls behind, and probably why 24 hosts do not keep up. Two copies and fewer messages would both relieve it.
- **The worst p99 is the source's.** No change to the hosts will mend it.
- **The first 2 s** are the worst stretch of a healthy run.

Our guess beforehand was that pauses made the tail. They made about as many slow windows as their share of the time.

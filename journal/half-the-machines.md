# Half the machines

## The question

Do four instruments at 40 M events/s keep up on eight hosts of 8 cores, which is the load of twelve on 24? If not, which stage and which resource hold them back?

One machine of 32 cores cannot say. The hosts alone take 35 to 50 cores, and the generators and viewers more. The rig has shown one instrument on narrow ports, but it has no disks, no delay on the wire, and one kernel for all.
The smallest cluster that answers it has those eight hosts, and four clients.

## Two copies alone keep up, but miss the target

The facility test ran for 25 s on twelve virtual machines of 8 cores, with one host paused for 2 s in every 5. The runs are in the order in which they ran. The new program is 643e8453, and the release 69582fe8.
The machines' hypervisors took much of their cores, and **least in the new program's two even runs,** which flatters it.

| program | traffic | seed | cores stolen from the worst host; client | each instrument's p99, ms | windows over 250 ms to the picture | bytes an event |
| --- | --- | --- | --- | --- | --- | --- |
| New | Even, no fault | 91001 | 51%; 41% | Not recorded: the roots logged frames of 2 to 5 s | | |
| Release | Even | 91101 | 43%; 47% | About 12,000 for two, and the others never caught up | All | |
| New | Even | 91101 | 20%; 20% | 279, 392, 394, 355 | 6% | 9.9 |
| The probe, two copies | Even | 91101 | 43%; 51% | Never caught up | | 7.6 |
| New | 80% in a bank that moves | 91201 | 46%; 53% | 932, 8,890, 3,455, 3,027 | 74% | 9.4 |
| Release | Even | 91301 | 22%; 46% | 527, 737, 3,577, 700 | 40% | 12.3 |
| New | Even | 91301 | 23%; 39% | 492, 680, 1,018, 406 | 15% | 9.8 |

In the first run the viewers had not ended 18 s after the load, so they left no record. They wait for the workers' audit, which was probably still pending, as it was in the release's first run. The other three runs of the new program were exact.

- **Cores are the limit.** The hosts' programs took 22% of the cores and the kernel 30%, with the network's tunnel, and a thread waited for a core a third of the time. Every run in which a host lost over 40% was seconds late, the probe's too.
- **Most late windows were late before ingest,** and 55 to 73% of the slowest came as a pause began.
- **A picture's own step had a p99 of 270 to 290 ms,** and alone made 1.2% of the windows late.
- **Not all that should stay on its host does.** In MB/s, sources sent 497 to log nodes, which sent 621 to each other, 148 to archivers and 53 to nodes. Bins took 307 more between workers, nodes, roots, the log and gateways.

## The next questions

1. Do three stripes a bank and the cheaper pauses hold on eight separate machines, where a hot bank took 8.9 s? That takes eight hosts and four clients.
2. At the end, once: how do the release, this program and the probe compare on 48 hosts, on 16 and on 8? The first takes 48 hosts and twelve clients, of which 32 then serve for the other two.

The rig cannot answer either, for the reasons above.

The runs on 48 hosts left a third question: why were more windows late before ingest than with the release? It may be the two copies, or a slow machine's round trips may pass for a full port, which holds the remedies back.
Four instruments on 16 hosts load each as much, so two such clusters will do. They run this program, the same with three copies, and the same with ports that always have room.

## The answers

All runs lasted 25 s on virtual machines of 8 cores, with one host paused for 2 s in every 5 unless a row says otherwise. Every frame that was judged equalled its ledger. Some audits were still pending when their hosts were stopped: those of the first question, and one run on 16 hosts.
**In most runs, some machine lost half of its cores to its hypervisor, and that decided more than the program did.** The probe has two copies and passes no slow host over. *Late* is the share of windows that took over 250 ms to the picture.

### Three stripes on eight hosts

This was 86638c3c. The median host lost 20 to 30% of its cores, and the worst 50 to 55%, so the question has no answer.

| run | each instrument's p99, s | MB/s that nodes fetched from log nodes |
| --- | --- | --- |
| Even | 5.2, 8.2, 4.2, 17.2 | 261 |
| A hot bank | 13.3, 16.4, 11.4, 12.8 | 327 |
| The probe | Never caught up | |
| A hot bank | 12.1, 11.2, 11.1, 13.2 | 218 |
| Even, no fault | 1.9, 1.5, 3.0, 2.8 | 181 |

When cores are short, the remedies still feed the overload: nodes fetched 53 MB/s in the earlier run that kept up. Pictures came up to 15 s after their frames.

### Twelve instruments on 48 hosts

From here on the new program is e4e4cf48. The rows are in the order in which they ran. We lost two clients' records of the last four runs, by ending those machines before we had looked at what was copied. Those rows have ten instruments.

| program | seed | median instrument's p50; p99 | worst p99 | to the picture: median p99; worst | late | late before ingest | bytes an event | hosts' cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| New | 93101 | 98; 439 | 2,939 | 486; 5,514 | 17.7% | 11.7% | 10.3 | 141 |
| Probe | 93101 | 27 | 104 | | | | 6.7 | 71 |
| Release | 93101 | 95; 317 | 1,056 | 427; 5,350 | 11.8% | 3.7% | 13.3 | 157 |
| New, no fault | 93201 | 102; 390 | 1,520 | 632; 2,406 | 15.6% | 11.9% | 10.1 | 136 |
| New, pauses and kills, a hot bank | 93301 | 141; 1,157 | 11,397 | 1,454; 11,607 | 40.1% | 32.5% | 10.2 | 144 |
| New | 93401 | 90; 305 | 454 | 368; 526 | 5.1% | 2.7% | 10.2 | 137 |
| Probe | 93401 | 39 | 184 | | | | 6.7 | 76 |
| Release | 93401 | 97; 276 | 1,044 | 456; 6,855 | 19.2% | 1.5% | | 150 |
| New | 93501 | 111; 762 | 2,107 | 894; 3,015 | 24.9% | 18.1% | | 139 |
| Release | 93501 | 82; 254 | 400 | 295; 423 | 2.1% | 0.6% | | 149 |
| Probe | 93501 | 34 | 228 | | | | | 74 |

**The new path takes 23% fewer bytes and 9% fewer cores, but more windows were late before ingest in all three pairs.** The worst instruments mostly had a source whose own machine lost 20 to 50% of its cores, and the new program's runs had more of those.
That is not all of it. Among sources that lost under 15%, the median p99 to the acknowledgement was about 270 ms, against the release's 210.

### Four instruments on 16 hosts

Two clusters ran side by side. *Three* has `piece_copies = 3`. In *roomy*, every port always has room. *Unkept* lacks the rule that [a backlog keeps to its keepers](keeping-to-the-keepers.md). Each cell is one run: the worst p99 in ms, the late share, and what the median host lost.

| first cluster | 94101 | 94201 | 95101 | 95201 | 95301 | 95401 |
| --- | --- | --- | --- | --- | --- | --- |
| New | 3,897; 57%; 23% | 1,212; 21%; 20% | 10,980; 59%; 13% | 879; 7%; 23% | 2,459; 23%; 11% | |
| Release | 438; 4%; 18% | | 2,826; 9%; 15% | 4,180; 45%; 23% | 4,311; 29%; 30% | |
| Three | | | 876; 29%; 26% | 905; 12%; 14% | 2,503; 62%; 34% | 314; 2%; 17% |
| Roomy | | | 1,990; 32%; 15% | 9,371; 28%; 14% | 2,470; 33%; 15% | |
| Probe | 3,489 | | | | 2,375 | 2,925 |

| second cluster | 96101 | 96201 | 96301 |
| --- | --- | --- | --- |
| New | 555; 3.7%; 18% | 397; 2.3%; 11% | 436; 2.4%; 11% |
| Release | 795; 4.9%; 19% | 227; 0.8%; 9% | 732; 3.7%; 13% |
| Unkept | 194; 0.8%; 11% | 329; 1.7%; 10% | 274; 0.3%; 7% |

The new program sent 9.6 to 11.5 bytes an event and the release 12.4 to 13.5. We stopped the first series in its second round, to start the variants.

- **After the first pairs I was sure of a regression from two copies. The rest do not settle it.** The new program's worst p99 was longer in three pairs of seven, and shorter in four.
- **Ports that always have room cure nothing.** That guess was wrong.
- **Three copies never had the worst runs,** though their machines lost the most. That fits a slow keeper which two copies cannot do without, and the probe's seconds on the same machines.
- **Without the keepers' rule, all three runs were quicker.** But they also lost fewer cores, and their medians were lower too, on which that rule should have no effect. It stays, since it ends a stall. Try it next, on machines that keep their cores.

### Four instruments on 8 hosts

| seed | new: worst p99, s; late | release | probe |
| --- | --- | --- | --- |
| 94101 | 3.5; 44% | 3.8; 78% | Never caught up |
| 94201 | 13.8; 100% | 12.9; 100% | Never caught up |
| 94301 | 24.5; 94% | 3.5; 69% | Two of four never caught up |
| 94401, a hot bank | 1.2; 38% | | |

The worst host lost 19 to 63% of its cores. Nothing keeps up then, and the probe does not either. The best run is the one with a hot bank, since no host lost over 29%. **Half the machines is missed.** Twenty-four hosts were not run.

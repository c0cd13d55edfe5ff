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

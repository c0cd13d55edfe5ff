# What limits twelve instruments at the full rate on one machine

## The question

The row `facility-full` was 6 to 8 s behind on 32 cores, while its cluster used only 18 or 19. We took that to mean that some thread or lock was the limit.

**That was a wrong guess. The machine has no idle cores.** The row's figure leaves out the twelve generators, and those take 8.

## The profile

We sampled all 32 cores for 3 s in each of three runs of 5 s, on an otherwise idle machine whose AMD cores have no AVX-512. The runs are in order, and all were exact. The profiler takes some of the cores too.

| cores | the first run | one stripe a bank | that, and a heap for each thread |
| --- | --- | --- | --- |
| **All that are busy** | **30.5** | **29.7** | **30.1** |
| Generators | 5.6 | 7.7 | 8.0 |
| Workers | 4.1 | 6.1 | 6.2 |
| Log nodes: writers | 9.3 | 2.8 | 2.7 |
| Log nodes: protocols; links | 2.2; 1.3 | 2.5; 1.9 | 2.5; 1.9 |
| Nodes | 2.7 | 2.6 | 2.7 |
| Gateways; roots | 1.5; 0.9 | 1.7; 1.4 | 1.8; 1.5 |
| The wait's p99, s | 9.9 | 5.7 | 5.7 |

- The six protocol threads run for 42% of the time each, so none of them is the limit.
- The log nodes' one heap costs nothing that shows. It stays.
- In the first run, writes to memory took 8.5 cores and page faults 3.5. We put that down to the virtual machine's first touch of 30 GB. So the first two columns do not show what one stripe gains.
- What is left is flat. The largest function is the generators' sort, at 2.6 cores.

So this row needs less work in every role, or its sources on another machine.

## One stripe a bank

With six log nodes, a bank had [three stripes](hot-bank-on-narrow-ports.md), which spread a hot bank over more ports. One machine has no ports, and each piece costs two syncs, two receipts and two archivers' reads whatever its size.
So there a bank is now cut as it is with three copies, which gives the reference instrument 8 pieces a pulse in place of 24. Its archives then also stay where they are when the level is raised.

One instrument at 40 M events/s on six log nodes, in memory, for 4 s, in turn on a busy machine:

| | cores | log nodes | archivers |
| --- | --- | --- | --- |
| Three stripes | 3.02, 3.19 | 1.30, 1.39 | 0.61, 0.68 |
| **One** | 2.70, 2.51 | 1.10, 1.02 | 0.49, 0.46 |

That is about 160 µs of a log node and 90 of an archiver for each copy of a piece, without TLS or a disk. The default of three log nodes had one stripe already, so `whole` does not change.

## What is left in the log nodes

We profiled one instrument on six log nodes and a disk, with three stripes a bank, on a busy machine. Its log nodes took 1.4 cores.

| threads | cores | largest parts |
| --- | --- | --- |
| Writers | 0.72 | writes 0.24, syncs 0.20, sleeping and waking 0.06, the copy into an aligned buffer 0.02 |
| Protocols | 0.71 | sends with their wake-ups 0.11, receiving 0.08, the allocator 0.07, waking writers 0.06, sleeping 0.04, hashing 0.005 |

No function of ours has 2% of either. So only fewer pieces would save much, and on separate machines their number follows from the hosts that fold a bank. The aim of 1.5 cores for `whole` is still missed, at 2.3 to 2.4.

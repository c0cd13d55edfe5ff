# Late readers on a saturated network

## The problem

A reader that is late turns to another replica and asks from its next entry. That suits a paused
node. If the network is what made it late, the first node's bytes are still on their way, and the
second sends them again. [scaling.md](scaling.md) met this on 60 machines, as three times the traffic.

We gave the simulator ports of limited bandwidth, shared equally by their busy links
(`alternatives/log-saturation-probe.cpp`). Twelve processes read about 3 MB/s each from three log
nodes, for 30 s. At 3 s the ports are narrowed, or the readers paused, for 3 s. The loop was worse than we
had thought: with ports at 1.3 times the need, some runs collapsed before anything was narrowed.

## Options

- **Patience by lag.** The wait grows with how long the reader has been behind. A slow review hands it over gently.
- **Judge by batches** (`alternatives/log-judge-by-batches.patch`, on 8b37099). A node that has sent
  this process a batch during the wait is asked to `Stop`, and the next node starts where it ended.
  After one desertion, the next needs 1 s without a batch.
- **Judge by bytes.** The same, but any byte on the link shows that the node is sending, also in the
  middle of a message. The second desertion needs 250 ms of silence.

Each cell has bytes sent over bytes delivered, and the seconds from the end of the trouble until every window
came within 250 ms. "Never" is not within 23 s. Ports are in multiples of the need. One seed; two more
agreed for the first and last columns.

| ports, and the trouble | before | by lag | by batches | **by bytes** |
| --- | --- | --- | --- | --- |
| Log's 1.3, halved | 1.38, never | 1.00, 2.6 | 1.01, 6.4 | 1.00, 2.6 |
| Readers' 1.3, halved | 1.85, never | 1.01, 3.6 | 1.02, 7.8 | 1.00, 2.9 |
| The same, 4 streams each | 2.82, never | 1.29, never | 1.04, 14.7 | 1.01, 3.8 |
| The same, 12 streams each | 4.18, never | 1.56, never | 1.04, 8.8 | 1.01, 3.6 |
| Readers' 2, to a tenth, 4 streams | 3.03, never | 1.24, 22.7 | 1.20, 11.9 | 1.09, 5.6 |
| Both 1.5, halved, 4 streams | 3.59, never | 1.03, 2.9 | 1.05, 4.3 | 1.01, 1.1 |
| Both 2, to a quarter, 4 streams, links stall for 200 ms | 2.69, never | | 1.15, 7.7 | 1.02, 2.5 |
| Readers' 2, readers paused | 1.62, 21.1 | 1.02, 3.6 | 1.05, 4.6 | 1.00, 2.5 |
| Both 2, readers paused, 4 streams | 2.96, never | 1.20, 12.3 | 1.09, 6.0 | 1.00, 2.6 |
| **The longest wait for a window, in ms** | | | | |
| A log node is paused every 5 s | 39 | 40 | 40 | 40 |
| One log port falls from 10 to 0.5 | 47 | 777 | 93 | 159 |

Any rule that sees only whole messages needs a limit on how long a batch may take, and a narrow enough
network passes it. Bytes need none, for one counter in the link.

The price is the last row. A reader now waits for what a throttled node has already queued, once. For the
same reason, catching up while one port is too narrow took 6 to 9 s where it had taken 5 to 6.

## What else it took

- **Catching up means gaining.** A node used to count as on time whenever it had more to send. Readers
  then piled up on one node and stayed, and the first row took 3 to 22 s. Now the lag must shrink.
- **Go home only with nothing on its way.** A reader used to return on the very notice that told of
  a new window, which its node had just sent.
- **Stop only for a better node.** When all three have been late, a reader stays. Moving anyway
  scattered readers by chance, and the first row took 5 to 17 s.

## The whole system had a second loop

With that fixed, we ran `examples/small.toml` at 3 M events/s over real TCP, on the network namespaces of
`test_cut_links.py` (`alternatives/narrow-racks-probe.py`). `tc` held the two worker machines' ports to half
their need for 4 s, and then widened them. It collapsed just as before: the probe above has no readers that come and go.

Stand-ins do. Each new reader had three batches queued for it at once, and they stayed queued when its
parent gave it up. The log had queued hundreds of MB that the ports had not carried. New readers timed out
behind them, and queued more. Now bodies wait while 1 MiB is queued on their link, and readers take turns.

| ports afterwards | before | with the reader's fix | and with turns |
| --- | --- | --- | --- |
| 10 times the need | never | 5.1 s | 1.3 s (0.8) |
| 6 times | never | never | 9.1 s (2.7 and 11.0) |
| 4 times | | | (never) |
| 3 times | never | never | (never) |

These are single runs, several at once on one machine. "Never" is not within 19 s. In brackets, the limit was 256 KiB.
We chose 1 MiB so that a read still overlaps the sending of the last batch. The table further up moved by
at most 0.04 and 1.6 s. Catching up after 4 s without any process, at 40 M events/s, trailed the saving by
0.03 to 0.06 s with turns and without.

What was left at 3 times is not the log's: the root and both mergers kept stand-ins, and each read its shares again.

## Wrong guesses

- That the first turn after being on time could always be a desertion, since it costs one window. Near
  the limit that happens at every window: 12 streams never recovered.
- That late readers should be sent home on a timer. On top of the rule about gaining, it made recovery slower.

## Not shown

The simulator has no packet loss beyond those stalls, and no CPU. We have not repeated the run on 60 machines.
Readers of whole entries are placed by a hash, and twelve of them took 3 to 17 s to spread well over narrow log ports.

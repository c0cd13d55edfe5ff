# How many links and messages the log needs

The figures are from a busy 32-core machine. Counts of sockets and system calls do not depend on that.

## Links

Every reader subscribed at every log node and pinged it, and every fetch of a snapshot dialled them
all. With 600 reading processes and 48 log nodes that is 29,000 TLS links, each with a handshake to
redo after a fault.

| option | why, or why not |
| --- | --- |
| Look the chain up in etcd | Frames would then need etcd after a stream has moved. |
| Keep three links, and dial all nodes when they fail | That is a burst of handshakes just when something has failed. |
| **Start at the stream's three preferred nodes, and let them name the others** | Every log node already has the chain. A move is known to readers as it happens, while two old members still serve them. |

Only a reader with fewer than two nodes that answer, or stuck for over a second, searches: three more
nodes every 2 s. Finding a stream among 48 nodes can then take 30 s, but the search goes in the writer's
own order of preference, so the first three usually have it. A fetch of a snapshot asks three nodes.

One instrument with 48 log nodes, at 1 M events/s, before and after, run side by side:

| | sockets of 40 nodes | of 8 mergers | nodes' cores | all cores |
| --- | --- | --- | --- | --- |
| all log nodes | 2,201 | 442 | 0.30 | 2.46 |
| the stream's own | 512 | 107 | 0.22 | 2.10 |

The later build also has smaller events, so the last column overstates this change.

**Writers still link to every log node.** Ingests and roots are a fifth of the processes that use the log, and an
ingest's streams cover many of the nodes anyway. Fewer links would put a handshake into a takeover,
and would change whom a recovery asks, which the model fixes. A log node with no stream costs 0.005 cores.

**The search brought a bug.** Each node that it asked restarted the reader's deadline, and only that
deadline let the reader ask an earlier source again. A reader that had once been ahead of the archive
then waited for ever. Neither the log's own simulation nor the storms met it. It showed in one of 200 seeds of
a test with every disk slow, which is now a test of its own.

## Messages

A wake-up costs about 100 µs on this machine, mostly in cold caches, so we counted messages and not
instructions. One instrument at 4 M events/s, per second:

| | log nodes' sends | their system calls | ingests' sends |
| --- | --- | --- | --- |
| before | 6,943 | 21,253 | 4,650 |
| one prompt watcher, and small sends gathered | 3,524 | 16,859 | 2,633 |
| and commit points sent with the next entry | 3,298 | 14,073 | 1,771 |

- **One prompt watcher.** To notice one late node, one other is enough. The third reports every 400 ms.
  Notices also trail the entries by 8 ms, since they had been two thirds of the sends for a watermark
  at a window's close. A paused log node costs a window at most 36 to 41 ms (three pauses, at 8 M events/s).
- **Gathering** is chosen link by link. [transport.md](transport.md) had left it out, because on all links
  it holds heartbeats back.
- **Commit points** that no lazy reader would be sent wait for the next entry. The cost is up to 25 ms
  for an eager reader of such entries, which only a window cut short by a run has.
- **One hold policy.** A replica had three delivery points beside the commit point. It now has one, and
  each subscription names its own delay.

Not built: holding small entries at the writer until the window closes. It would save most syncs at low
rates, and make each acknowledgement up to 100 ms later.

## Two loops in which lateness made work

- A reader that kept up was served through the store, which hands over up to 4 MiB. With a starved
  writer, entries are synced long before they commit, so each read copied them and threw them away. In a profile of an overloaded
  facility, finding and copying entries were the top two functions of the program's own code. We did
  not separate this cause from real catching up. Such readers are now served from the replica's recent entries.
- A reader's patience learned only from the node that it had turned to last. If a batch is longer on
  the wire than a notice, it turned away at every window. With 70 ms on the wire, 100 entries were sent 238
  times in the simulator, and now under 110. It now learns from the node that it gave up, if that is first after all.

## Which replica serves whom

By hash, one replica served four or five of a bank's five nodes in about one stream in seven, and might have the archiver
too. The archiver takes as many bytes as all five, so it now has the first replica to itself, and the nodes
alternate between the others. Which node is first is dealt by weight. This was reasoned, not measured.

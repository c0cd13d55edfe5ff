# An instrument's streams share each append

## The problem

At 14da856 a pulse of `powder` cost 33 each of `Append`, `Stored` and `Commit`. Its eleven sources reach ingest a fraction of a
millisecond apart, so each entry woke three log nodes and their writers by itself. A backlog paid the same for every entry.
At 4 M events/s the log nodes took 0.63 cores, with 2,540 syncs a second in memory.

## What was built

| change | why |
| --- | --- |
| A process's writers join a *round*, which ends when all the streams that are expected have joined. | A fixed wait would tax the roots, which write one stream each. A stream is expected if it had an entry in the last 200 ms, but not in the last 6 ms. Without the second condition, a straggler would wait for the streams that had already gone. |
| A round waits 1 ms if a frame needs one of its entries, and else 3 ms. | Five pulses in six close no window. We kept even their wait short, since sources time their changes of ingest by the usual acknowledgement. Neither figure was tuned. |
| One `Append` carries a run of entries for each stream, with its commit point. | A link already gathered small messages into one system call. But a node reads two large messages a turn, so inline batches would still have begun several syncs. |
| The store hands a turn's writes to its thread together. | The thread used to wake for the first, and sync it alone. |
| One `Stored`, and one look at the readers, for each run. | A backlog of 1,000 small entries is now 3 messages out and 3 back. |
| With at least as many instruments as log nodes, and over three of those, whole instruments are dealt. | A round then reaches three log nodes instead of six. |

Each run is accepted, fenced and answered by itself, so `model/log.pml` did not change.

## Gains

These are single runs of `powder` in memory, on a machine of 32 cores that other work kept full. The first column is from a quiet
machine of 12. The second also has larger inline batches, which alone saved 0.5 cores of the whole cluster, and a cheaper event loop.
**We did not measure rounds apart from those.**

| at 4 M events/s | 14da856 | with rounds |
| --- | --- | --- |
| Log nodes' cores | 0.63 | 0.33 |
| Their wake-ups a second | 3,700 | 1,490 |

The simulation shows the change alone: eight streams that append 0.1 ms apart cost 3 messages a pulse, where they cost 48 (`tests/log/round_test.cpp`).

At 40 M events/s on the full machine, ingest still sent 815 `Append`s a second, where 180 would do and 14da856 sent 1,980. Its sources' receipts
came up to tens of milliseconds apart there.

## Left

- With one list of hosts, a source's stream sits with its first stripe, so few of an instrument's streams share a log node. Seating them together
  would send all inline batches through three hosts.
- A commit point still goes at once after an entry that wakes readers. That is 330 small messages a second, and it lets a node with a slow disk serve its readers.

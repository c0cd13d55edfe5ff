# Writing losses off, and recounting where the bytes are

## An end for what has lost every copy

With the roots and nodes paused for 8 s and one stripe's files then removed from both archives, 99 windows stayed
incomplete and the run never finished. Only an operator can know that no copy will come back, so the end is an order.
The options were weighed on paper, and only the last was built.

| where the order is recorded | why not |
| --- | --- |
| In the source's stream | Its readers are stuck before the hole, and would never reach it. |
| In the timing stream, for nodes to skip by | A share's delta would depend on whether the order had been read yet. And a root at its limit of open windows has stopped reading that stream. |
| **In the frame stream, by the root** | Chosen. The root alone knows what is counted. It covers the stuck shares with nothing, and subscribes again after them. Nodes and workers are unchanged. |

Counts never go backward, so the other stripes' counts of those windows stay, and so does their charge. The frames are
therefore final without being complete, which needed a flag of its own.

Faults that the tests of stripes found on the way:

- `archive check` saw a hole only before a later entry. A stripe gets none while batches are small, so the loss of its
  last pieces went unseen. Archivers now say how far the log has released each stream.
- A stripe's neighbouring pieces can be a run apart. The source's records name the lost pulses exactly.
- An order covers what is known to be lost. The first test gave it before the scrubber had met the rest, and waited in
  vain for a clean `status`.
- Raising `log_limit_gb` from 0.2 to 1 took 61 s and freed nothing. The first guess, to wait only for problems with new
  wording, changed nothing: a restarted log node has a new complaint while the archivers hang. And the node counted each
  old 6 MB file as a new 31 MB one, so 138 MB became 688.

## Recount in the archivers

The command reads the records, and sends each archiver lists of pieces with their hashes. A reply holds sparse counts
and the pieces that it could not count.

| option | why not |
| --- | --- |
| An archiver counts a range of its stripe by its own heads | Nothing would check a piece against its record. |
| It sums for the whole run, and replies once | A host that dies loses all its work, and a slow one cannot be relieved. |
| **Requests of 16 to 256 M events that stand alone** | Chosen. An idle keeper repeats an open request, and only the first reply is added. |

Each source's sum must equal the events that its records announce. The histograms are part of the request, so a run
can be counted into new axes the same way.

`tests/e2e/recount_bench.py` timed whole commands on a run of 400 M events, alternating with c06fc0c. The 32 cores
were shared with other work, at a load of 30 to 50, so the ranges are wide. The code is that of 5074975, or just before.

| measure | c06fc0c | now |
| --- | --- | --- |
| Recount on one host, median of 9 | 1.33 s (0.95 to 1.94) | 1.02 s (0.72 to 1.29) |
| Export on one host, median of 6 | 2.5 s (2.2 to 3.3) | 2.9 s (2.8 to 3.4) |
| Recount with 6 hosts on loopback, 3 times | | 1.7 to 2.3 s: 1.4 core-s in the command, and 12.6 to 13.6 in the archivers |

That is about 31 M events for each core-second of an archiver, so 8 cores should count well over 100 M a second. Separate
machines have not been measured.

Export is about a sixth slower, with 0.5 core-s more. A piece is hashed and joined, and in so short a run every
stripe's one chunk is still open, and is read once to be listed. Reading the stripes side by side gained nothing
measurable on one host, and stays for the round trips between hosts. Opening the next source's stripes early gained
nothing either (3.3 to 4.2 s beside 3.2 to 3.4 for c06fc0c), and was dropped.

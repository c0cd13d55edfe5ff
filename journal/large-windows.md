# A window of any size

## The problem

A share's window was one message, and links drop those over 256 MiB. A stretch that timing skips is one
window, so 200 M events in 100 pulses without timing (353 MB) stalled the instrument, restarts included.
The node also held the whole window in memory.

## Options

| option | why not |
| --- | --- |
| Refuse batches once a window is large | Ingest does not know the windows, and the events cannot be had again. |
| Cut skipped stretches into short windows | A jump would cost millions of windows, and six declared pulses can be too large too. |
| Split the message, and join it at the worker | Bounds the message, but not the memory. |
| A worker keeps the parts' sum | A stand-in for the third part lacks the first two. |
| **Each part's task carries the counts so far** | A part waits for the one before. Only windows over 16 MiB pay that. |

Only the last was built (416fd44). A task stays a pure function of its message, so standing in is unchanged.

Whether a source was live for a pulse is known only once it closes the pulse, so open pulses cannot be folded
early. Past 256 MiB of them the node drops the latest, reads on to learn their fate, and reads them again.

A parent replaces a stand-in that delivers nothing for 10 s, which a long window would never outlast. So the
answer to a probe counts finished parts, and a change in it is progress.

## Measured

One share, timing away for 100 pulses, on a shared machine, one run each:

| events in the window | counted | peak memory of the node | of the worker |
| --- | --- | --- | --- |
| 200 M | all | not measured | not measured |
| 700 M (1.2 GB) | all | 279 MB | 30 MB |

The simulation sets the part to between 128 and 1,024 bytes, so most of its windows take this path.

## The rest of the kind

- A frame lists its window's readings, and a skipped stretch may have any number. Past 262,144 it lists each
  sensor's last. The log and exports keep them all.
- A run's summary keeps each earlier binning's region, so regions count towards the run's limit of bins.
- A paused worker could be sent 64 tasks of any size. It now gets none once 64 MiB are unread.

## Backfills starved by commands

Replays give way while windows come faster than real time. Five mask changes a second cut each window in
two, which looked like a backlog for as long as someone steered. Only the usual ends of windows count now,
and no backlog has priority for more than a minute. That also showed that a new subscription's first window
was timed from the clock's zero, so one sample could hide a real backlog.

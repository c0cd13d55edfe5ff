# A picture does not wait for its bins to be saved

## The problem

On 16 hosts with pauses, a picture came 301 to 1,714 ms after its frame at the p99. [The summary commits first](summary-before-bins.md), and only then did
the bins go through the frame stream to a gateway. That stream is opened second at a takeover, and is given 2 s to commit, on the ground that no frame waits for it.
Every picture did. We did not reproduce the 1,714 ms, so that these were its cause is our reading.

## The options

| option | verdict |
| --- | --- |
| Append to both streams at once | The model had already shown it wrong: two roots can each hold one stream. |
| Let gateways read the frame stream's uncommitted entries | Not built. It saves one sync, and nothing while the stream is stalled or being opened. |
| **The root sends the bins to the gateways, beside the summary** | Built. |
| The same, with the frame stream read only when bins are missing | Not built. On separate machines that read is from the gateway's own host, so it saves a local copy for one more timeout. |

The bins travel with a copy of their summary, and count once the committed summary has the same bytes. A checksum of the bins in the summary would do too, but the summary would
wait for it, and a stored format would change. `model/summaries.pml` finds a wrong picture if bins are matched by their number alone, or shown before the commit.

**The cost** is two more crossings of the network for each frame: by arithmetic 0.37 bytes an event for the reference instrument. The root stops sending while 24 MiB are unsaved, so
a full port goes to saving.

## What had to follow

- **Only frames come early.** A run that a gateway called finished too soon could be recounted before the frame stream had its end.
- **A new leader sends what it inherited.** Its predecessor may have stopped between the summary and the bins, and every later picture needs that frame.
- **A sum that is read from the log** ends with the unsaved frames from memory. Our first thought was to hold early frames back during such a read, which would let one old query slow every viewer.
- **A frame can be saved otherwise than it was shown,** if its events are written off first. The follower compares the two, and starts afresh from a checkpoint.

In simulation, with no bins saved at all and the leader paused midway, a gateway had each frame's bins within 10 ms of the frame.

## A stalled gateway

A gateway whose painter was held up said so after 0.5 s, with its next heartbeat. It now says so at 0.1 s, at once. The page left a gateway that lagged by 250 ms, and looked every 100 ms.
It now allows 60 ms and looks every 30. For 4 s after a move it keeps the 250, so that it still settles on a slow link.

## Large instruments

Each live sum of 12 M pixels is 48 MB, which a frame passes over once or twice, and each picture once more. By estimate, three sums with the benchmark's views took 165 ms of one thread for each frame.
Adding and painting are now cut into parts of at least 1 M bins, for up to eight threads. That buys time and saves no CPU. Sums kept at the resolution of their pictures would, but each zoom would then need a new sum. We did not build that.

## What was not measured

Neither change has been timed on a quiet machine, so their gains are unknown. `tools/speed_rows.py large faults` does that. On a machine with a load average of 120, the large
instrument did not keep up at all.

In a backlog of 40 s at 1 M events/s on that machine, the leading root took about 2.4 ms of CPU for a window, and each gateway's painter 1.8. That allows about 40 times real time, where 100 are wanted.
The root's profile was flat: `malloc` and `free` were a sixth, and adding bins a tenth. Nothing was changed for it.

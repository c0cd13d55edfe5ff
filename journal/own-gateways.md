# Each instrument has two gateways of its own

## The problem

In the facility test a frame's 740 kB of bins went from the root to three log nodes, to the standby, and to all four
gateways, each of which followed all twelve instruments. One crossing is 0.185 bytes an event, so that was 1.4 of the 12.
It put 89 MB/s more into each gateway's host, and those four were always among the slow ones.

## The options

These figures are sums from the sizes, for 12 instruments with the benchmark's 13 viewers each. Only the last option was built.
Those viewers take about 1 MB of pictures a frame, which is more than the bins. Eight of their images differ, 630 kB in all.

| | crossings | into a gateway's host, MB/s | out of it |
| --- | --- | --- | --- |
| Before | 7.7 | 89 | 30 |
| 1. Paint beside each root; four gateways relay | 2, and 0.85 to 1.4 for relayed pictures | 19 to 30 | 30 |
| 2. A gateway beside each root, 24 in all | 2 | 7 | 5 |
| 3. Two of the four gateways read each instrument's bins | 5.7 | 44 | 30 |
| 4. Twelve gateways, two for each instrument, on its frame stream's log nodes | 2 | 15 | 10 |

The first was the plan. It needs a new process beside each root, or else finished runs have no pictures while the roots are
away. It also needs a protocol for questions, a hedge for answers that may rightly never come, and one more hop for each
picture. And it saves less, since pictures are as large as bins. The second ties viewers' addresses to the roots, which move.

The fourth (36f2861) has no new message or process. With two gateways, as on one machine, nothing changes at all.

- The description lists the gateways in the instrument's order, and clients follow the first two that answer.
- Any other gateway follows only the commits' heads, which give it the state and the runs. Asked for a picture, it restores a
  checkpoint and reads bins, until 30 s after the last. So an old program works at any address, and costs one crossing.
- Placement puts a pair of gateways on neighbours in the ring, a standby on each, and the two leaders on either side.
  A stream's three log nodes are neighbours already, so the log and the archive's pairs needed no change.

A unit test checks that on 48 and 100 hosts each frame stream's three log nodes are exactly the hosts of its roots and
gateways. **The bytes were not measured on separate machines.** After a host's loss roots stay where they are, so that archives
do not move, and an instrument may then have a crossing or two more.

## What went wrong

- **Hot hosts.** Moving the roots changed where stripes went, and the busiest host's estimate rose past its test's limit, to
  1.56 times the mean. Placement had only ever evened out the first copies, and passed by luck. It now swaps new stripes until
  the copies are even too: 72 to 188 MB/s became 105 to 132, and the limit went from 1.35 to 1.15.
- **Moving archives.** Roots that always went to their best host moved 6.7% of the archives when one host left. They now stay if they are near.
- **Idle gateways were not idle.** Each got 187 messages a second for an instrument that nobody watched there, most of them
  for the timing stream's pulses. Ten such gateways would have cost more packets than the bins saved. Only commands matter, and those
  wake lazy readers, so the stream is read lazily until a request comes (6b63b61): 89 messages. Since heads come from two log nodes, it is 112.

## Viewers

The C++ viewer and the page already took summaries from two gateways. But after a fault they moved on and stayed, which would
in time have had every gateway reading every instrument's bins. Now they go back as soon as one of the first two answers.
Python polled one gateway and noticed a pause after a second. It now keeps a poll at each of the two.

On one machine at 40 M events/s with 150 viewers, in two alternated runs of 10 s each at load averages of 47 to 66, the
gateways took 0.54 and 0.55 cores before, and 0.56 and 0.55 after. From a complete frame to its picture was 24 and 39 ms in
the median, and 51 and 148 at p99. The frames' own p99 was 87 and 295 ms in those runs, so these are a busy machine's figures.

## Bins come once

With four instruments at 40 M events/s on 16 machines, gateways got 68 MB/s from the roots and the same bins again, 70 MB/s, from the log. The second copy only confirmed the first, for which the head is enough.

After 8 frames in a row have come early, a gateway reads only heads. If a saved frame has not come early within 25 ms, or a commit is no frame, it reads whole entries again from there.
Going back at once was not built: on a full port the root's copy is often just behind the head, and both copies would then flow when there is least room.

A simulation checks both switches. The bytes were not measured on separate machines. The standby root still reads whole frames, 36 MB/s in that test, though it has gathered the same bins itself.

## Old windows

In [the independent check](independent-check-on-machines.md), Python's `windows()` managed four windows a second. Each picture of
a window that had left memory opened a new log reader, which was sent megabytes in advance, and was dropped after one entry.
One machine hides that. Readers are now kept for 3 s with their last 16 MiB, and the next read nearby goes on from there (`PastFrames`).

The reference instrument with four histograms, 1,050,576 bins, 100 windows from the archive, one run each:

| | sent to gateways for a window | windows a second, on one machine |
| --- | --- | --- |
| Before | 15.3 MB | 52 |
| After | 0.77 MB | 81 |

At 0.5 Gbit/s, 15 MB take a quarter of a second, which fits what was seen. Live, both kept 10 windows a second, 41 ms after the close.

A test once hung with two log nodes paused, and 14 repeats did not bring it back. By reading, a stale histogram asked for the bins
of every summary that Python had seen, and those never come if the log stops between the two commits. It now asks only for what
earlier pictures had (6058deb). That this was the test's hang is not proven.

## Stuck viewers

A viewer that resumed from over 3,000 frames ago held one of 64 log readers until it was closed for taking nothing, a minute later.
More readers would only move the limit, and giving each up when its buffer fills would leave 1 MB with every stuck viewer. So a newcomer
takes the reader of whoever has a full buffer and has been still for longest. That one loses only its buffer, and reads it again later.

# The main job, and the number that it is judged by

## The problem

A live reduction system can be good at several things: the highest event rate, the most kinds of
plot, the lowest delay on a quiet day. We had to pick one job to design around and one number to
push, before any code existed.

## What we knew

Reading the systems in use today (ESS's esslivedata, just-bin-it, Mantid's live listener, the ISIS
aggregator, ADARA) showed that none of them is short of arithmetic, and all of them lose counts:
they restart at the end of the topic, drop the oldest batch when a queue fills, or close a pulse on a
timer and discard what comes later. None corrects a frame. They refresh every 0.5 to 30 s.

Three general systems, tuned for our job on one 32-vCPU machine, gave:

| | quiet | under one fault |
| --- | --- | --- |
| numpy, one core | 221 M events/s | |
| Flink, 200 workers, no log | p99 23 ms, 4.9 cores | frames stop for 1.0 to 1.8 s |
| NATS JetStream, 3 copies, not synced | p99 27 ms, 4.9 cores | acknowledgements stop for 2.3 to 7.9 s |

So 40 M events/s is a fifth of one core's histogramming. What nobody has is a picture that stays both
right and moving while something fails.

## Options

| number | why not, or why |
| --- | --- |
| Highest rate | Flink folds 2,500 M events/s from memory. With a synced log the disk sets the limit near 200 M/s, so this would measure the disk. |
| Delay with no faults | Everyone is already far below the 100 ms between frames. |
| Time to recover | It can be met by publishing partial frames, or wrong ones, quickly. |
| **p99 from window close to the complete frame at a viewer, under a fault every 5 s** | Chosen. |

The chosen number cannot be flattered. Its clock starts when the window should have closed, so a slow
source counts. It ends at a viewer, so the gateway counts. Only a complete frame stops it, and a
window that never completes counts as infinite. With 50 windows between faults, p99 is in effect the
worst window of every second fault, so the slowest role to be replaced sets it.

## What followed

At 250 ms there is no time to decide that something is dead, or to start a process. Every role needs
a running peer that can do its work at once, and doing that work twice must be harmless. The rest of
the design comes from that: see `snapshots-without-rollback.md` and `frames-in-the-log.md`.

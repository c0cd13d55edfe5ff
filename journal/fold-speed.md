# The fold pays for the pixels that it meets, and does without AVX-512

## The problem

`halvard bench fold` gave 256 to 530 M events/s on one machine and 109 on another of the same name, against
a target of 450. And a worker's cost for each window grew with its bank's bins, however few events it had.

## The slow machine

The first is a Zen 5 and the second a Zen 3, which has no AVX-512. We suspected its gathers. But with AVX-512
switched off, the Zen 5 also went from 1.8 to 5.0 ns an event. In Highway 1.0.3 the AVX2 `Compress` has a `constexpr` table
of 1 kB that is not `static`, and GCC copies it to the stack at every call, which was twice for eight events.
`masks-inl.hpp` has its own. The benchmark now names the CPU and its vectors, and `--vectors AVX2` runs the older code
anywhere.

## What changed

Once [a share is a stretch of pixels](event-order.md), each step can ask where a block's pixels lie.

- Scales are worked out 1,024 at a time, when first wanted. A fold that has used its allowance, or has only a trickle of
  events, takes the plain rule instead. A worker of the 5 M pixel instrument fills about a 25th of its table of 4 MB.
- Only the pages between a fold's least and greatest bin are cleared, sorted and scanned.
- A block within one range of ids, or one group, skips the work for each event. So a mask costs only the blocks that it touches.
- Vectors in which every event is sure of its bin are stored as they are.

## Steps and losers

A window of the reference, a delta for each source, from blocks to encoded delta. The Zen 5 was busy, so its column is the
best of 400 passes, and is good to about 0.1 ns. The Zen 3 was quiet, and its column is `halvard bench fold`, one run each.

| with AVX2 | Zen 5, ns an event | Zen 3, M events/s |
| --- | --- | --- |
| before, on events in no order | 4.96 | 108 |
| the changes above; scales through an array; the image counted by runs | 1.73 | 352 |
| scales loaded into every lane and blended; runs' lengths found by vectors | 1.60 | 378 |
| lost: counting inside the estimate's loop (`alternatives/fold/fused-count.patch`) | 1.66 | |
| the image counted by stores and a running maximum | 1.52 | |
| no test for the tail or for groups in the usual loop (commit fc3c746) | 1.27 | 413 |
| **the image's counts read from the stair** | **1.21** | not measured |

With AVX-512 the Zen 5 went from 1.78 to 1.13 ns, before the last row.

Sorted pixels are harder to count than random ones, which we had not expected. Each increment waits for the one before,
and counting was at first 40% of the fold. Runs break the chain, but finding them costs as much as they save. Better
was for each event to store its position in its pixel's byte, and for vectors to turn those into counts. But that was still a fifth of
the fold on the Zen 3. A stair already holds each pixel's count, as the length of a tread, so reading it takes one store for
three or four events. That ties the fold to the blocks' layout, and the packer now prefers a stair where it costs next to nothing.

We thought that counting would hide behind the estimate's arithmetic if they shared a loop. It was slower, and we did not find why.

`StoreMaskBits` followed by a load of eight bytes stalls where fewer were stored. That was 40% of the new counting loop, and
it had been in every page's encoder with AVX2.

## What is left

The Zen 3 missed the target when it was last measured. There the increment of each event's bin took 0.7 ns, over three times
the Zen 5's. Wider counters may be quicker on that CPU, and we did not try them.

In a real worker at 40 M events/s the fold, totals and snapshots take 3 ns an event, with cold caches. At 4 M events/s they are a fifth of the
worker, and at 300 events a pulse a tenth. The rest is waking up and messages.

A logarithmic axis and a Q axis together take about three times as long as the reference.

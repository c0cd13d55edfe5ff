# The bin rule is plain, and the fast code only guesses

## The problem

Two workers on different CPUs must give one share the same delta, and an offline recount, numpy and scipp
should all agree with it in every bin. The fold also has about 2 ns an event.

## The options

**Make the fast formula the rule.** `int(float32(tof) * scale[pixel])` is what the Flink and numpy
baselines do, and it is reproducible. But it is not what anyone else computes. Single precision is good to
about 1e-7, so on 8,192 bins up to one event in a thousand lands beside the bin that scipp gives it. A
time of flight exactly on an edge goes to either side. And a logarithmic axis would make one library's
vector `log` part of the format for ever.

**Compute in double precision.** Half the lanes, a table of twice the size to fetch cold, and a search or
a logarithm still needs a definition. We did not build it.

**Define the rule by the edges, and let the fast code prove that it agrees.** The rule is
`edges[k] <= value < edges[k + 1]` in doubles, which is `numpy.searchsorted`. The vector code estimates the
place in single precision with a bound on its error. If no whole number is within the bound the bin is
certain, and otherwise the event takes the plain rule. The estimate may then differ between instruction
sets, and use fused multiply-adds and an approximate logarithm, with no effect on any count.

We took the third. On the reference job the plain rule is about 5% of the fold's time. scipp's own
histogram of an exported run, from the pixel positions, equals the totals in every bin.

The cost is on unusual axes. The bound grows with the number of bins, so with a million bins we estimate that a
quarter of the events are doubtful, and so are all events if every tick of a detector's clock is an edge. They are then
slow, but right.

## No mathematical library

`sin`, `pow` and `log` differ in the last bit between libraries, and glibc picks a version by CPU. One bit in
one DIFC moves an event only very rarely, which is the worst kind of fault for an audit that compares every
bin. So the rule has its own sine (a Taylor series) and its own root for logarithmic edges (repeated square
roots), each a few lines of operations that IEEE 754 fixes. A test runs the Python in `docs/reference/instrument.md`
itself against a real run.

Linear edges are `low + (high - low) * k / bins`, not `linspace`'s `low + k * step`. With bins of 0.1 us the
latter puts edge 3 at 0.30000000000000004, and an event at exactly 300 ns in the bin below.

## Speed

These figures are of the first version, with AVX-512. [The fold has changed since.](fold-speed.md)

`fold_bench`, unpack to encoded delta, an image and 8 x 8,192 d-spacing bins, warm caches. The machine's
vCPUs were shared with other work (load average 20 to 25 of 32), and the same binary ran up to 1.7 times
slower from one vCPU to the next. So we give the best and the median of 11 runs on different vCPUs.

| M events/s, best (median) | 20,000 events a fold | 500,000 |
| --- | --- | --- |
| scalar table look-ups | 416 (261) | 534 (298) |
| a branch around the list of doubtful events | 382 (268) | 460 (306) |
| the gather instruction | 408 (259) | 525 (339) |
| counting 16,384 events at a time | 413 (277) | 539 (396) |
| as kept: gather, and batches for large folds | 425 (302) | 534 (362) |

We had expected scalar loads to beat the gather on this CPU. They tie, because both wait for the second-level
cache, and the gather is less code. A large fold is about 1.9 ns an event, most of it one table look-up and
two increments that miss the first-level cache. A fold of 20,000 adds some 10 us to clear, scan and encode
128 kB of scratch, and so stays a little under the goal of 450 M events/s.

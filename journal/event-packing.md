# Events are bit-packed by the source

## The problem

Every byte of an event is sent to ingest, sent to three log nodes, synced three times, read by a node,
passed to a worker and archived. At 40 M events/s, one byte an event is 120 MB/s of synced writes. So
bytes are worth some CPU, but the source must hold 120 M events/s and the worker has about 2 ns an
event for everything.

## The options

`alternatives/fold/options.cpp` has them all. One bank of the reference job, 83,333 events a pulse, best
of 15 passes over 50 pulses (33 MB, so not from the core's own caches). One vCPU of a 32-vCPU AMD EPYC
at a load average of about 40.

| packing | random order: bytes | pack ns | unpack ns | time order: bytes | pack ns | unpack ns |
| --- | --- | --- | --- | --- | --- | --- |
| raw, one copy | 8.00 | 0.89 | 0 | 8.00 | 0.70 | 0 |
| **bit-packed blocks** | 4.94 | 0.73 | 0.25 | 3.41 | 0.64 | 0.22 |
| sorted by time, then blocks | 3.41 | 4.30 | 0.52 | 3.41 | 4.50 | 0.33 |
| byte planes, LZ4 | 5.03 | 4.57 | 0.99 | 3.59 | 5.10 | 1.65 |
| byte planes, zstd -1 | 4.83 | 6.13 | 1.09 | 3.41 | 12.27 | 1.43 |

The compressors' unpack times leave out putting the planes back together.

## Why blocks

We expected to trade CPU for bytes, and there was no trade: packing costs less than copying, because it
writes less. General compressors find no more than the frame of reference does, at six times the cost,
and their output cannot be cut into shares without being unpacked. Blocks of 256 can: `index_blocks`
reads only headers, at 0.02 ns an event.

Sorting is the one real trade: 31% fewer bytes for 3.6 ns an event, which is 0.14 cores at 40 M/s, and it
would take a source from over 1,000 to about 230 M events/s a core. It also loses the order in which
events were sent. Detectors mostly send in time order anyway, so the format takes the gain when it is
free: each block stores steps if they are narrower than the times. That was the wrong call. Bytes proved
to be the wall, and [sources now sort](event-order.md), by pixel.

Steps are taken from the event eight before, not the one before, so that undoing them is one vector add
a row and needs no prefix sum.

## A wrong guess

The first unpacker took the width at run time, to keep the code small. It was the largest item in the
profile of a fold, 21% of all samples against 16% for finding the bins. With one unrolled function for
each of the 33 widths it is 4%.

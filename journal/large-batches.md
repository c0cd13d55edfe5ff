# A source's large batches

## The problem

Python sources that sent a reflectometer's narrow strip, in order of time and in messages of up to 250,000 events, reached 58 and 75 M events/s where 160 are wanted. One thread was full.

[Packets](one-round-a-pulse.md) of up to 65,536 events were only packed by the thread that brought them, and sorted later on the library's three. Anything larger was sorted at once, by that same thread.
In `halvard send` that thread also empties the pipe. The pipe holds half of such a message, so Python stood still meanwhile, and the two costs added up.

**Our first guess was that the strip is hard to sort.** It is not: it took as long as even traffic, 7 ns an event. Large batches do, whatever their pixels.

## What was built

**The library sorts batches of any size.** The pipe and `send_events` only pack them, at 0.3 to 0.4 ns an event. The three threads then take a batch each, as the batches come. The Kafka bridge already worked so.
`event_batch` still sorts a large batch itself, since its callers have threads of their own: the generator and the replay sort a pulse before it is due.
The sorted bytes are the same either way, which a full batch needs, since ingest knows a repeated one by its checksum.

It costs 0.8 ns an event more in all, for packing and unpacking. A spool keeps the unsorted batch until it writes it, so its buffer holds up to 40% fewer such events.

**Events in order of time are sorted in one pass.** Dealing keeps the order within a bucket, so a bucket for each pixel leaves nothing to do. Before, a busy pixel was dealt again by time, and a batch of over 100,000 events always twice.
The first look at the events counts how often time runs back. If that is rare, they go straight to their pixels. A stretch of pixels is then checked with one vector comparison, and sorted as before if it fails. So a wrong guess costs only time.

| ns an event, the best of 25, on a busy machine | 83,000 events | 250,000 | 533,000 | 1,000,000 |
| --- | --- | --- | --- | --- |
| A strip along the rows: before; after | 4.8; 4.5 | 6.8; 4.5 | 7.6; 4.8 | 8.9; 6.2 |
| A strip along the columns | 8.1; 6.4 | 7.4; 6.1 | 7.4; 6.4 | 7.3; 6.5 |
| Even, on 65,536 pixels | 6.3; 5.5 | 6.7; 5.5 | 7.6; 5.9 | 8.0; 6.5 |
| A monitor, which is only looked at and packed | 3.5; 4.3 | 3.5; 4.0 | 3.6; 4.2 | 4.3; 4.5 |

The bytes for each event are the same to three digits. For events in no order the counting stops after about 6,000, and nothing else changes. So the generator, whose events are in no order, gains nothing.

## Both together

`packets_bench.py 250000 strip`, in M events/s, in turn on 32 cores that other work kept full. It has not run on a quiet machine. The C++ program sends even traffic in no order, so it shows the first change alone.

| | C++ | the pipe, from a file | Python |
| --- | --- | --- | --- |
| Before | 136; 118 | 106; 105 | 54; 64 |
| **After** | 196; 175 | 236; 236 | 182; 192 |
| Before, in an hour when the machine was starved | 60 | 47 | 40 |
| After, in that hour | 129; 134 | 131; 136 | 83; 71 |

## Not taken

| option | why not |
| --- | --- |
| One batch sorted by several threads, each with a range of pixels | It takes a pass more, and only shortens one batch's wait: by 2 ms for a hot bank's 533,000 events. Three threads with a batch each already allow over 400 M events/s. |
| Dealing each packet as it comes | The buckets depend on the whole batch's size and ranges, so packets would be dealt twice. A pulse is already cut at a million events, and those parts are sorted while the rest comes. |
| A socket between Python and `halvard send` | Both ends took 0.8 to 1.0 ns an event, against 1.4 to 2.2 for the pipe, whose ends also share a lock. But the pipe allows about 300 M events/s, and the program tells that Python has gone by how a pipe hangs up. |

**A slow machine's source is not mended by this.** On 48 machines, the generator whose frames took seconds had eight banks of 5 M events/s, each with two threads of its own, on a machine that had lost 63% of its cores. No one thread was its limit.

# What a source costs

## The problem

The generator took 1.1 cores at 40 M events/s, so twelve took 13 of a machine's 32. One source could send only about 85 M events/s in packets, against an aim of 160.
In a profile, the sort's dealing was 22%, drawing 20%, copies 5%, packing 8% and the kernel 22%. A source sleeps between pulses, and wakes to empty caches.

Every figure is from a machine of 32 cores at a load of 20 to 90, where one program's CPU time varies by a third. Old and new ran one after the other.

## What was built

| change | its own gain |
| --- | --- |
| A full block is packed plainly where it lies, by a routine for each width. | 0.63 to 0.27 ns an event; from cold memory 1.5 to 0.8. |
| The search for a block's layout takes 16 events at a time, and a stair's bits are gathered by masks. | 1.6 to 1.0 ns. The bytes are the same. |
| The sort reads packets block by block, and deals four bytes for each event into memory that it has just fetched. | In the generator, from about 0.40 to 0.30 cores. With warm caches we could measure none. |
| Events are drawn 16 at a time, one packet at a time, from runs of two shuffled tables. | From about 0.28 to 0.10 cores. |
| A packet that would only be held does not wake the source's thread. With a spool it still does. | 38,000 to 29,000 switches in 6 s. A program that sends each packet as it comes gains more. |
| The bridge packs a message of one source where it lies. | Not measured. Dealing was over half of its own functions' samples. |

| all together, cores at 40 M events/s in packets, with the start | before | after |
| --- | --- | --- |
| Four pairs of 6 s | 1.48, 1.37, 1.20, 1.34 | 0.98, 0.97, 0.78, 0.96 |

**That is two thirds, where we had aimed at a third.** What is left is flat: the sort is a quarter, the kernel a fifth, and drawing a twelfth.
Drawing events in order of pixel would save about 40% more, and the cluster would get the same bytes. But no readout can do that, and the waits would leave the sort out.

`packets_bench.py`, in packets of 4,000 with the data in memory, ran once at a load of 45: 154 M events/s from C++, 197 through the pipe and 171 from Python.
The mock brokers cannot show Kafka's rate. At 160 M events/s they drop what the bridge has yet to read, and with 512 partitions their producer's queue overflows.

Two later runs, at loads of about 40 and 25, gave 246 and 201 M events/s from C++, 271 and 233 through the pipe, and 209 and 167 from Python. The second was under `perf`. At a load of over 200 they were 144, 78 and 80.
[A patch](alternatives/kafka-rate-bench.patch) lets the benchmark feed the bridge too, from a producer that stays within what the brokers keep. That gave 52 and 53 M events/s, and in the second run the bridge reported every event as saved. It is a lower bound:
the mock's one thread was busy for 12.2 s of 14.8, and the bridge's busiest for 5.6, which would allow about 140 M events/s on these 256 partitions.
Two other ways failed. A backlog behind a paused bridge gave 9.5, since the bridge then waits for producers on purpose. And the default `disorder_ms` holds more pulses open than the brokers keep.

## The sort's variants

These deal 83,200 events on 65,536 pixels from packed packets, without packing them again. Each figure is the best of five, in ns an event.

| | warm | cold | cold, with the output fetched ahead |
| --- | --- | --- | --- |
| One pass of eight bytes | 2.4 | 5.2 | 4.3 |
| **One pass of four bytes** | 2.1 | 3.5 | **2.2** |
| Two passes of four bytes, through 256 groups | 1.9 | 4.1 | 2.4 |

[An earlier try](event-order.md) found that fetching ahead gained nothing. It helps only once input, counts and output fit the second-level cache together.

## Wrong guesses

- **Two passes were built first,** since they suit every size. With the general sort as the second pass they took 4.0 ns warm, against 2.7 for one pass. They remain for batches that are large or need times in order.
- **We took the dealing loop to wait for its own stores,** and split it in two. That changed nothing that we could measure.
- **Gathers were 70% of the first vector version of drawing.** Reading the spectrum's steps in runs too needs none.
- **A full batch's bytes are a format.** Ingest knows by the checksum that a new life repeats one, so another order would count it twice across an upgrade. Batches of over 3 M events are sorted as before, and a test pins the checksum.

## Backlogs

The 31 s for 180 s of silence at 1 M events/s had been mostly the machine's load. With none of the changes above, a generator that began 180 s in the past had its last frame after
4.0 s at a load of 20, 7.1 s at 23 and over 10 s at 40. In the first, the busiest threads ran for 2.6 s in the root, 2.3 in a node, 1.9 in a log node and 1.4 in an ingest.

So several pulses in an entry would relieve only the third and fourth, at the price of a new format for every reader. It was not built.
An ingest spends 12 µs on an entry, of which the kernel takes two fifths and `malloc` a fifth.

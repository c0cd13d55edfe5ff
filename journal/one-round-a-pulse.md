# A pulse costs one round

## The problem

The generator sent whole pulses, and real readouts send packets of 1,000 to 12,000 events. [The first joiner](small-sends.md) took only packets of up to 3,000 events,
and only while an earlier batch was unanswered. So a pulse cost three rounds or more, and a larger packet a whole one.
At 14da856 the reference instrument took 4.1 to 7.4 cores in packets, and 3.1 in whole pulses.

## Where to join

| option | result |
| --- | --- |
| In front of the spool, as raw arrays | Not built. It saves under 1 ns an event. But held packets would be in no spool, and losses, setting aside and cursors would all need a second way for joined batches. |
| **Behind the spool, as plainly packed blocks** | A packet stays a sound batch, so the spool and its outcomes are unchanged, and so is every caller. Only the sort is put off. |
| Several pulses in one record | Not built. Archives, deletion and recounts go by a record's one pulse. In a backlog, parcels share system calls instead, and the log's entries share messages and syncs. |

One core of a busy machine, the best of 30, in packets of 4,000 events on 65,536 pixels:

| step | ns an event, in a pulse of 80,000; of a million | bytes an event |
| --- | --- | --- |
| Sorting each packet alone, as before, on the caller's thread | 3.1; 2.9 | 3.83 |
| Packing it plainly, on the caller's thread | 0.7; 1.3 | 5.06 |
| Then sorting them together, on the library's threads | 4.5; 7.9 | 3.30; 2.82 |

So the source does more work in all, the thread that reads the electronics does a third as much, and the cluster gets 14 to 26% fewer bytes.
The buffer counts packets at 5 bytes an event, so it lasts a quarter less long. The spool sorts each packet as it writes it, and so holds as much as before.

## How long to hold a packet

Until its pulse is closed, but for 25 ms at most, since a spool begins to write after 50. A 14 Hz source therefore has three rounds a pulse, which is still fewer than 60 a second.

- A program that awaits each outcome would be five times slower. So holding begins only once a packet comes while another of its pulse is unanswered, and ends when one is held in vain.
- Readouts close a pulse in three ways: with its last packet, with a bare watermark, or with the next pulse's first packet. Each now costs one entry.
  A bare watermark must be saved though the events before it are refused, so it joins them only once an earlier outcome shows that they will not be.
- Events of a closed pulse are never held. They are what shows ingest that a watermark is wrong, and it waits only 20 ms for them. The first joiner did hold them.
- Packets that alternate between pulses are not joined, since a cursor stands for all before it.

## Inline batches

A fixed 128 KiB for each stripe would send a full-rate instrument of 50 sources wholly through its ingests, and would keep small tests from pieces.
The limit is instead 2.5 KiB for each share, since workers are sized for the full rate. That is a quarter of it, however many sources there are.

## The generator

It drew each event's pixel from a random place in a table of 1.3 MB for each bank. It now reads runs of a shuffled table from random starts.
Each pixel has the same chance as before, and a test checks that counts still spread as they do by chance. A pool of ready events would be cheaper, but its picture would stop improving.

## With real processes

Only a machine with 3 to 6 times as many threads as cores was to be had. The cluster fell behind even in whole pulses, so these show neither waits nor limits.
There were two runs, with the data in memory. The counts of the first three rows were checked, and were right.

| measure | first run | second run |
| --- | --- | --- |
| Cores at 40 M events/s in whole pulses: cluster; generator | 1.70; 0.88 | 2.16; 0.82 |
| In packets of 1,000 | 1.65; 1.31 | 1.62; 1.27 |
| In packets of 12,000 | 1.26; 1.10 | 2.33; 1.19 |
| One source in packets of 4,000, M events/s: C++; the pipe; Python | 68; 62; 76 | 85; 65; 76 |
| A backlog of 180 s at 1 M events/s is shown after | 31 s | |
| One of 15 s at 40 M events/s is saved at | 43 M events/s | |

In those backlogs no thread ran for over 15% of the time. In a profile of the generator, drawing and the sort's dealing were a fifth each, and the kernel's switching a seventh.
So in packets it is no cheaper than the 1.1 cores that whole pulses took before. We had expected drawing to take 1.5 ns an event, and it took about 5, probably in waiting for memory.
[cost-of-a-source.md](cost-of-a-source.md) took up what was to try: smaller slots, and not waking the source's thread for a packet that it will only hold.

## What we missed

The storms with racks know events by their blocks' checksums, and failed once the library sorted batches that they had packed. We had run only the plain storm.

# A backlog of pieces

After pieces came, catching up took two to three times as long as in c06fc0c. All figures are seconds until the last
correction in `recovery_bench.py powder`, on 32 cores shared with other work. At 1 M events/s the data was in memory.

## Small batches (mended)

The guesses were the second archive copy, the stripes' readers, the summary stream and larger records. `perf` over the
whole cluster pointed elsewhere. After 25 s of silence, side by side:

| rate | batches | c06fc0c | before |
| --- | --- | --- | --- |
| 1 M/s | 7 kB, as pieces | 0.93 | 3.08 |
| 0.4 M/s | inline | 0.95 (saved after 0.71) | 1.04 (saved after 1.03) |

With pieces, the log nodes' threads had 2.2 times the samples, and no function stood out. A piece has its own relay,
receipts and record, and a request from every node and archiver. Inline entries are delivered by the hundred.

So while over 64 batches wait at a source, those of up to 64 KiB go inline. The size is an estimate, and was not
swept. It is for the whole batch, since a size for each stripe would send a full-rate backlog through ingest.

| silence at 1 M/s | c06fc0c | before | after |
| --- | --- | --- | --- |
| 30 s, load about 10; the first and last alternately | 0.87, 0.97, 0.97 | 3.30, 2.76, 2.54 | 1.42, 1.11, 1.21 |
| 180 s, alternately, load 50 to 100 | 11.1, 27.7, 9.5 | | 29.2, 21.7, 9.1 |

The second row mostly measures the load: a full-rate run and other trials overlapped it.

| option | result |
| --- | --- |
| Raise the least piece for live batches too | Not built. It needs no rule for backlogs, but changes the live path, and the tests at low rates would no longer reach pieces. |
| Count each entry as 16 KiB towards a rush (`alternatives/rush-counts-entries.patch`) | 1.8, 6.8 and 7.7 against 3.9, 2.8 and 6.2 without, on an overloaded machine. That decides nothing, so it was left out. |

## Full rate

[Priorities](priorities.md) says what came of this.

`everything:20` at 40 M events/s, one run each on disk: c06fc0c took 4.8 s and wrote 7.0 GB. Now it takes 18.1 s, and
the disk's meter read 19.6 GB, busy for 13.5 of 13.7 s. On a machine at load 100, another run was not live after 140 s.

The likely cause, from reading the code: a rush begins when a writer has 2 MiB uncommitted, and records that only list
pieces never weigh that much. Pieces know no rush either. So the backlog is written five times at once, where c06fc0c
wrote it twice and the rest later. To try: a source with a backlog sends two copies and marks them, and a log node that
gets such pieces puts off `to_archive` fetches, as `Holder::rushed` does for entries.

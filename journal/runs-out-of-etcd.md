# Taking runs out of etcd

## The problem

c06fc0c kept each run's summary and verdict under a key of etcd. A region of 1,000 rows, redrawn 170
times, passed etcd's limit on a request, so the root retried for ever and no later run was audited. A
gateway read every key at its start and again for each first page. An old copy of etcd lost runs whose
totals were safe in the archive, and brought revoked tokens back.

## Where the index goes

The summaries were in the frame stream all along. What was missing was a way to find one.

| option | verdict |
| --- | --- |
| Offsets in the root's book. | Its checkpoint, written every 50 commits, would grow with the runs. |
| Files beside the archive's marks. | They need a protocol of their own for copies, repair and freshness. |
| The log's seek, with the run's id as the reach. | A verdict comes later than newer runs, and reach cannot go back. |
| A tree in the frame stream. | One writer and no new stream, but a page is 100 reads among bins, and only a root could add a verdict. |
| A tree in a stream of its own. | Chosen, in f041d1a. |

These were settled by reasoning, and the one that was measured against it is c06fc0c's.

The tree has no nodes of its own. An entry about run 0x1234 points to the latest entry for 0x123?, 0x12??,
0x1??? and so on, for each other digit: at most 60 offsets at 50,000 runs. So a change is one entry, the
stream's last entry is the root, and a takeover hands that to the next writer for free.

That made a second simplification possible. `halvard recount` has no message to the root: it takes the
stream over, as any writer may, and the root takes it back at its next run. Three rival editors with
failing log nodes lose no change in `CatalogueTest`.

## Figures

`tests/e2e/catalogue_bench.py` at c3b9352, on `examples/small.toml` and a busy machine. Medians of
five, for pages of 100. "After" reads from the archive, as the log has trimmed by then.

| runs | | from a gateway's kill to its first page | an old page, first time | the newest page | gateway's memory |
| --- | --- | --- | --- | --- | --- |
| 100 | c06fc0c | 41 ms | 7 ms | 7 ms | 17 MB |
| 100 | after | 300 ms | 32 ms | 28 ms | 19 MB |
| 50,000 | c06fc0c | 5,263 ms | 5 ms | 6 ms | 247 MB |
| 50,000 | after | 297 ms | 94 ms | 16 ms | 26 MB |

It is flat, and it is slower for a small catalogue. While the entries are still in the log, a kill costs 20
to 30 ms and a page of three runs 3 ms, so the 300 ms comes with a process's first read from an archiver.
We did not find which wait that is. The table flatters c06fc0c's pages: it asks with `before`, and a plain
first page read all of etcd again. Moving 50,000 runs took 13.8 s, once.

A profile later showed two causes. An ordered JSON object copies all that it holds whenever it grows, so a page was copied
several times over (06fa9e1). And an archiver read 4 MiB ahead for each step of a search, where 128 KiB is a page. Medians on a
machine with a load of 30 to 50, one run each:

| page of 100 | c06fc0c | before | after |
| --- | --- | --- | --- |
| The newest, of 3,000 runs | 7 ms | 19 ms | 12 ms |
| An old one, first time, of 30,000 | | 88 ms, with the first mend | 46 ms |

What is left of an old page is probably its reads, one after another. The wait of about 300 ms came in two of five
gateways' starts, and its cause is still unknown.

A second price: old runs now need an archiver, where they needed etcd.

## Tokens

They stay in etcd, since every ingest and gateway already keeps a copy on its host. The copies went by
etcd's revision, which a restore sends back.

| merge rule | fault |
| --- | --- |
| The union, less every token ever revoked. | It grows for ever, and c06fc0c left no record of its revocations. |
| The higher version alone. | A change made on the old list, in the second before it is mended, can outrank a revocation. |
| Serial numbers: absent and not newer means revoked. | One token made on an empty etcd would revoke all older ones. |
| The higher version, less the last 2,000 revocations of both. | Chosen. A race can lose a new token, and the command then makes it again. |

## What went wrong

Since 99cff1f, log nodes compare their disks with etcd when they start. Beside an old copy of
etcd, all three then took themselves for strangers, and the first end-to-end test hung. Running nodes now
put their chains back within 2 s. On stopped hosts an old etcd cannot be told from three disks of a clone,
so that case keeps its one step: empty etcd.

## Viewers after a restore

Numbering frames from the clock would have kept them rising, but a frame's number is its offset, and no
promise may rest on a clock. A survey proves that the log ends before the viewer's last frame, so the
gateway says so. A viewer that returns only after the new history has passed its number is not told: it
sees frames, but its totals may step back.

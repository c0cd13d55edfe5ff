# Sending events as pieces

## The problem

At c06fc0c, twelve instruments at 40 M events/s on 48 machines did not keep up: the worst waited 29 and 62 s in two runs
with no fault. An event of 3.1 bytes crossed the network six times, and each stream did so through one ingest thread and
one connection of 0.5 to 1.7 Gbit/s. A probe that played only the traffic of a striped design had a worst p99 of 66 to 84 ms
on the same machines, with a host paused every 5 s. The shape built here is that probe's, and Narwhal's (EuroSys 2022):
bulk data goes to any hosts, and a small ordered record lists it. It landed in 8021116.

## What was ruled out without building it

- **Stripes as ordered streams.** Each would have a writer, so a dead relay would cost a takeover and etcd, in about 1.7% of
  windows when a machine fails every 5 s. That is the p99. With watermarks in each stripe and no record, recovery would have
  to seal all 40 and then void a half-saved batch, and nothing can retract a delta.
- **Entries that the source numbers, relayed by any replica.** It would spare ingest's takeover, but ingest also checks
  batches, cuts windows and records commands, and is now tiny. Placed with its roots, few faults touch it.

## Three departures from the first design

These were argued from message counts and from the code. The other side of each was not built.

**Receipts go through the source, signed.** The first design had each host send its receipt to ingest and its standby. The
source needs them too, to know what to send again, so that is nine small messages a piece, or 260,000 a second in the
facility. Through the source it is three. Ingest then keeps nothing about pieces, needs no links for them, and a takeover has
nothing to collect. Best of all, a parcel reaches ingest only when it can be listed at once, so the source's judgement of a
late *ingest* is not confused by a late *piece*. It costs one more one-way trip, about 1 ms. A source may hold only a token,
and a listed piece that does not exist would stall the instrument, so receipts carry an HMAC. If one fails, ingest asks for
the events inline instead of refusing them: two hosts with different secrets must not lose a run.

**Keepers do not read records.** A keeper that followed every stream whose pieces it might hold would read 96 streams on each
of 48 hosts, and one that came back empty would not know where to look. Instead a stripe's two archivers own it. They fetch
each listed piece from wherever it went, and tell keepers one mark for the stripe, up to which all may go. Archiving is then
also the repair, and the moving home of rerouted pieces. To the archive a stripe is an ordinary stream, because ingest
numbers each stripe's listed pieces without gaps. The first plan used the record's offset, which leaves a hole for each bare
watermark.

**No boots in the stream.** The hazard is real: a host signs, loses its disk and is called repaired, and then the old receipt
gets a piece listed with one copy. Recording each boot in each stream would take 4,600 orders when 48 hosts start, and a
takeover of every idle stream. Having the host copy unsettled pieces from its peers fails if the other copy is still on its
way. So the source, which holds the receipts, tells the host how far it had sent when it connects again, and the host is
repaired when that much is released. That alone was unsound: [pieces-proof.md](pieces-proof.md) has the mended rule.

## Inline as the last resort

A piece can fail to find two hosts in many ways: full disks, a firewall that opens only the ingests' ports, malformed blocks,
two contents under one name after a fork. Each had a sentence at ingest already. So the sender reports none of them, and
sends the batch inline, which is safe at any moment because the stream settles each batch number once.

## The number of stripes

It depends only on a source's shares and the number of log nodes, neither of which can fall. Had it followed `nodes`, a
stripe could drop out of the plan while the archive still held its events. Registering a stripe for each share instead would
have had 7,200 feeds following records, where 1,440 do.

## What went wrong on the way

All but the last two were found by the existing tests, with pieces switched on in every storm.

| symptom | cause | change |
| --- | --- | --- |
| Behind narrow ports, windows were still open after 20 s. | Each fetch in a slow queue looked late, and a budget that refilled in a second let a quarter to a half of them be doubled. | Work whose peer has answered anything earlier is not late, and time earns only 8 duplicates a second. |
| A source with a backlog on a slow uplink gave 109 partial frames, where 30 are allowed. | It sent the pieces of 512 batches at once, and its first parcels had a fifth of the link. The first guess, needless hedges, changed nothing (115). | At most 16 pieces a stripe are without their receipts. |
| An archive had 204 files for 300 pieces, and one simulated minute took 130 s. | A handle that owns only a deleter converts to false, so five pieces of six were taken for finished and skipped. Repair filled the holes, one chunk each, so every count stayed right. | An explicit flag. |
| After both archivers restarted, a stripe was never readable again (3 of 240 storms). | Each waited to compare its last entry with the feed's, and the feed waited for the archivers, which would not answer before they had compared. | That fetch asks only the keepers. |
| A rebuild of 150 windows took over 5 s. | One disk read for each archived piece, after three keepers had said no. Looking further ahead and asking the archive first did not cure it alone. | The archive reads 1 MiB ahead. |
| An archiver that was no longer a stripe's keeper never became ready. | Log nodes speak only to the present keepers. | It asks them. |
| A log node that was cut off from the other two stopped all saving, and after a full restart one source took 6 s. Found by the independent check. | It answered the source promptly, so it stayed the relay, and each of its pieces waited for the budget. | Such a piece is no duplicate, and its relay is not used for 2 s. Counting it as slow was not enough: with most hosts cut off from the source one way, none is slow against the median. |
| A source whose packets to two log nodes were dropped waited 3 s. Found likewise. | It went inline only once the links were given up. | Half a second of silence is enough. |

Looking 256 records ahead made the narrow case worse, since a reader that is dropped cannot take its requests back. A reader
now starts at 16, and goes one further with each record.

What a second reader found is in [pieces-proof.md](pieces-proof.md), and the figures on separate machines are in
[facility-test.md](facility-test.md). The rule for repair above was unsound as first written, and the former says how.

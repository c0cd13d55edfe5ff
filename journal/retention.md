# Letting raw events expire

## The problem

Twelve instruments archive 264 TB a day, and only a person could delete any. The rules for a safe deletion were already
[pure functions](bugs/deletion-trusts-an-old-export.md), and exporters write each run's file. What was missing was when.

Options without figures were not built. Each fails on the case that is given with it.

## What an age is

- **Now, less the time in the file's note.** One host whose clock is a year ahead deletes every run. A limit on deletions for each hour
  only slows that, and is wrong for a scan of a thousand short runs.
- **The median of many hosts' clocks.** They share one time server, and the note was stamped by one clock anyway.
- **Pulses since the run's end.** They stop with the beam, and leap when timing restarts.
- **Time served (taken).** The exporter adds its steady clock's steps to a sum in etcd, with marks of what was filed and counted by then. Every
  failure loses time, and so makes things younger. Two exporters at once cannot count time twice, since the loser of a swap takes the winner's sum.

A mark each second for 72 h would be 4 MB. So there are at most 1,024, and the one that is merged into its successor is that whose
neighbours are nearest for their age. `NothingSeemsOlderThanItIsOrMuchYounger` holds the delay to 2% at both 1 h and 72 h, in under 20 kB.

## Which pulses are in no run

The command lists every run first. A role that has read half the catalogue must not take the other half for gaps. Run numbers are
consecutive, so a gap is proved by the two known runs around it, and any missing number protects all between its neighbours. A test tries
all 32 subsets of five runs.

A first draft let these events go early for room too. They are in no file, so a full disk would then have ended in a loss.

## Where a quota acts

- **At the archivers.** The log then keeps what they refuse, fills, and stops every instrument. That is the fault that the quota is for.
- **At the log nodes.** Their room is one figure for all streams, in every receipt.
- **At ingest (taken).** A held source has at most 32 MiB on its way, so that is all it takes of the log.

Ingest is on every frame's path, so it does not shake hands with 480 archivers. It asks its two exporters, which add the figures up.

Room is the sum over the archivers, and not the fullest one's, since any stands in for a full one.

## Frames' bins

They are 6% of the events, so with events kept for 72 h they are the larger part after seven weeks.

- **Delete the entries.** Exports, reductions and late events read their heads, and a root that has lost every checkpoint replays them all.
- **Empty the bodies, as for events.** A gateway takes an empty body for a frame with no counts, and would sum zeros.
- **Put in a mark that decodes as nothing (taken).** Every reader fails on it unless it was taught otherwise. A sum says why, and a replay goes on, since that frame's run is retired.

## What the storm showed

`storm_main --expiring` runs two exporters at once, restarts them with clocks a year ahead, and finds every second file damaged, while hosts
are lost and replaced. At first it deleted nothing: the exporter read the archivers' reports, which only the real shell answers. They now
have a message for it, which is also cheaper.

## What a longer trial showed

`test_unattended.py` passed with 20 runs, and with more the archives filled. One archiver's disk was full, so its deletions failed, and
each order waited 5 s for it. By then more bins or events outside runs were due, which came first, so runs hardly got a turn. Runs now come first,
and nothing waits for an archiver that says that it is failing.

It then took 70 runs in 8 minutes, all exact, which is 2.1 GB through three archives of 0.1 GB. The archives held 235 MB at most. They still grew
by 1.3 MB for each run of 31, most likely in the heads of entries that stay. Memory rose from 671 to 807 MB over the last 50 runs, mostly in the
archivers: see [their memory](bugs/archivers-memory-creeps.md). The list of deletions [is folded](folding-deletions.md).

## Limits

That guess about the 1.3 MB was mostly wrong. [What stays for good](what-stays-for-good.md) has the causes, and what is left.

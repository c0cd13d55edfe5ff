# Reducing a run again

A backfill used to replay the run through the tree: each node fetched old windows for its workers, between live ones. It did 46 to 92 M events/s,
and every role on the frame path had code for it. A finished run could be counted again only by the recount, which saved nothing.
Both are now one thing, off the frame path.

## Who folds

| option | why not |
| --- | --- |
| The workers, as before | Each byte crosses the network and one disk thread of an archiver, and competes with live windows. |
| The recount's reader | It blocks, so the simulator cannot run it. It waits for the archive to have the run. And the check would share its code with what it checks. |
| **The archivers, with the workers' `Folder`** | Chosen. The bytes are on their disks, and nothing waits for them. What one lacks it fetches, so a backfill of the last seconds works too. |

A job is one source's stripe over up to 256 windows, and at least 16 M events or 8 for each bin. So its reply is small beside its input. Jobs are idempotent
and the coordinator adds one reply for each, so an overdue job is simply dealt again.

## Who remembers

An order that only its client knew would die with it, and a deletion could not see it. So the order is an entry of the catalogue, where deletions are decided too.
The root could coordinate, but roots take over from each other at any hiccup, and each time would start again. So the root only picks an archiver, and saves the result.
Partial sums are not saved: losing the coordinator costs its work so far, which is seconds for most runs.

Progress is written to the catalogue with growing pauses, so any gateway can tell it, and a long reduction adds few entries.

## Exactness

The frames say what each window's pulses, vetoes and settings were, and how many events each source saved. A reduction takes all of that from them, and fails unless it folded exactly that many.
A filter is a veto, since the fold already sends a slow neutron's veto back to the pulse that made it.

## Speed

`tools/science_rows.py reduce` reduces a run of the reference instrument. These are of 480 M events in memory, on 32 cores with a load of about 90 from other work.
At the lowest priority, the archivers got 2 to 3 cores.

| histogram | M events/s, three runs | M events for each core-second |
| --- | --- | --- |
| 4,000 bins of d | 526 to 812 | 279 to 326 |
| The same, in 128 groups | 552 to 899 | 277 to 335 |
| An image | 737 to 1,125 | 467 to 512 |
| A map of 200 by 1,000 | 195 to 273 | 90 to 100 |

The recount did 134 M events/s there.
That machine could not carry the live instrument even without a reduction, so the cost to live frames is not yet measured.

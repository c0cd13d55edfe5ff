# What limits catching up (not mended)

The aims were to work off 180 s at 1 M events/s in 2 s, and a backlog at the full rate at 600 M events/s. Both are missed, and the product is unchanged.

## Where it stands

The reference instrument, with 200 workers, on an idle virtual machine of 32 cores. Variants ran alternately, three times each with new seeds, and every run was exact.
The small backlog came from `halvard generate powder --run --rate 1M --seconds 180 --packets=1000,12000`, with `--start-at` 180 s in the past. It is timed from the generator's start, of which 0.3 s pass before the first frame.
So it is not the row `silence`, whose 9.1 s were not measured again. The large one is the row `backlog`.

| | 180 s on disk, s | the same in memory | its frames, for 1,800 windows | `backlog`, M events/s |
| --- | --- | --- | --- | --- |
| **As it is** | 3.37, 3.43, 3.15 | 3.29, 3.13, 3.33 | 3,130 to 3,220 | 353, 364, 347 |
| Quick sources wait at the root | 3.32, 3.39, 3.50 | | 1,800 to 1,920 | |
| That, and link threads | 3.12, 2.82, 3.33 | 3.01, 3.08, 2.97 | 1,810 to 1,830 | 379, 381, 357 |

## The roofline

The 180 s are 0.67 GB in 119,000 entries. Five copies at 2 GB/s would take 1.7 s, and the two that windows wait for 0.7 s. Memory is no quicker than the disk, so the disk is not the limit yet.
Cluster and generator use 47 s of CPU, which is 1.5 s on 32 cores. The limit is single threads, none of which waited long for a core:

| busiest thread | as it is, s | with both changes |
| --- | --- | --- |
| The leading root | 2.6 to 2.9 | 2.0 to 2.3 |
| A log node | 2.3 to 2.5 | 2.1 to 2.2 |
| A node, which we take for the follower | 2.0 to 2.2 | 1.7 to 1.9 |
| An ingest | 1.6 to 1.8 | 1.4 to 1.7 |
| A worker | 0.4 | 0.4 |

So 2 s need all four of these near 1.5 s at once. Their profiles are flat. In a log node's thread `malloc` and `free` are a fifth, the cache of entries 15%, and parsing 4%. In the roots', sockets are a quarter, and adding up the run's totals a fifth.

At the full rate, 480 M events took 30 s of CPU on ten cores, of which the generator had 9. That allows about 510 M events/s on 32 cores if they were all full. A third of the log nodes' time was in getting fresh pages for the files and shelves in memory.

## Tried

| change | by itself | verdict |
| --- | --- | --- |
| [Quick sources wait at the root](alternatives/backlog-waits-at-the-root.patch) | No time, and at most 5% of the leading root's thread. Viewers get 43% fewer frames, and gateways take an eighth less CPU. | Left out. It pauses the sources that are ahead, which are the ones that a live screen wants. With 8 workers, one run still made 8,825 frames. |
| [Link threads for every busy role](alternatives/backlog-link-threads.patch), which start once the second's share is used and not at its end | About 8% of the time, with ranges that overlap, and 5% on `backlog` together with the first. | Left out. A link never moves back, so one backlog would cost every later frame two wake-ups at each role. That cost was not measured. |
| glibc's `hugetlb=1` | 5.2 s against 5.3, in one run on ten cores. | Nothing. |
| glibc's larger thread caches and no fast bins | 4.5 s against 5.3 with 4,000 blocks, 5.1 with huge pages too, and 5.4 against 5.4 with 500. One run each. | Within the noise, as [before](cost-of-a-message.md#allocators-not-taken). |

**Wrong guesses.** We expected 360,000 tasks to be the cost, but a quiet source already uses one share, and all workers together take a tenth of the CPU. We then blamed the root's time on its frames, and nearly halved those for nothing.
At this rate a window's sparse bins are probably about as large as its events, and the root pays for bytes.

**Not built: many pulses in an entry, a task and a commit.** Sharing an entry would relieve log nodes, ingests and the follower, but it [changes the fold, recount, export and deletion](backlog-of-small-batches.md), and the root would still hold the time near 3 s.
So the root comes first: its totals and sockets must leave its thread, or several windows must share their bins, which changes what viewers are promised.

## After a power cut

`backlog_main SEED --seconds 20` switches every simulated host off while the sources go on. These are the seconds from their return, for seeds 0, 1 and 11.

| ports | a root leads | the first complete frame |
| --- | --- | --- |
| Wide, with `--after 100` | 0.48, 0.62, 0.41 | 0.50, 0.63, 0.42 |
| Twice what the beam needs, with `--after 2` | 2.6, 1.7, 1.0 | 4.0, 4.6, 3.5 |

With real processes on one machine, all killed at 100,000 events/s, a root led and a batch was acknowledged 0.6 and 0.8 s after `halvard up`. The log nodes waited half a second of that, presumably for etcd's election.

**So there is no chain of waits to shorten.** With wide ports every source's stream is taken over within 0.1 s. The one timer is a new root's half second of listening for a leader, and on a real machine etcd takes as long.
With narrow ports, the sources that come first fill them with their backlogs, and the others' takeovers then took up to 1.9 s. In one trace the log nodes took the root for gone, and recovered its streams while it was opening them.
That needs backlogs which take only spare room from their first byte.

[Two hosts of three](bugs/two-of-three-after-power-loss.md) still wait for the third. We found no rule that its note does not already refute.

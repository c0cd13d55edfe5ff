# What the storms missed

Thousands of storms had passed, and so had real clusters under faults. But a storm draws only what its
author thought of: commands took effect at once, every source stayed, and the instrument was always
the same. So the data's path was read once more, looking for wrong answers and stalls outside that.
Each suspicion got a test before it got a fix.

| what went wrong | when | found by |
| --- | --- | --- |
| `archive delete --with-lead-in` destroyed events of an earlier run. | The run between had been cancelled, so its end lay inside that one. | reading |
| A root never led. | Its checkpoint came after its takeover, with no commit behind it, and it had no standby. | reading |
| A run was audited again, and would wait for ever if its events were deleted. No later run is audited meanwhile. | Its root died between cataloguing and retiring it. | reading |
| With no fault, 45 frames of a 5 s script were partial. | A flight time of 2 s put the monitor more than 16 windows ahead, which the root took for a backlog. | reading |
| No window completed while the old root was paused. | 140 sources on one merger: the two roots needed more than its 256 subscriptions. | reading |
| A run finished twice. | It was planned empty, and stopped again. | reading, and 15 of 400 meddling storms |
| A run's binnings had no bound, though its final totals must fit one message. | Repeated rebinning. The overflow itself was not staged. | reading |
| A backfill never ended, so its run never finished. | Another reader fetched the settings first, and the stream's last record had no window to wake this one. | 2 of 3,000 meddling storms |

One suspicion did not hold in its test: that a restarted standby would displace an idle leader.

None of these miscounted an event. The rules that make counts exact held wherever they were tried; the
bugs were in waking up, in limits, and in one operator's command.

## The meddling storms

They add future pulses, presets, rebinning, sources that leave and return, draining and spoilt
snapshots. They are a second kind beside the plain ones, so that the plain seeds keep their meaning.

A source that returns finds some of its pulses closed, and which ones depends on the faults. The judge
could have asked the log what was saved, but would then agree with a log that had lost something.
Instead the source notes what it left unsent, and the judge takes exactly that out of the script.

## Seeds and scenarios

Any change to a protocol's messages gives every seed another run: the two seeds above passed a few
commits later with their bug still in place. So the fix was checked at the commit where they failed,
and the bug is kept as a scenario. For the same reason, the planted publish before a commit is now
staged, which takes under a second. Searching seeds for it took a minute.

## A parent that blamed its children

No storm asked what a parent says while a source is silent. A restarted one assumed that each source had
joined once, so any source that had ever signed off seemed to have closed everything. If it was in fact
silent, its children looked late for as long as that lasted. They got stand-ins, and the parent said
that their part was not arriving. That is what two mergers said [after a collapse](scaling.md#what-is-next),
when generators had been ended in mid-run. The scenario gives the same sentence, but those runs left nothing to
prove it by. A source that stopped within a stretch that timing skipped had the same effect.

A parent now looks the window up. Storms also fail if any complaint outlives them, and `--narrow` ones
saturate the network. They found no other cause.

## The long runs

| commit | simulation | seeds | faults | failed |
| --- | --- | --- | --- | --- |
| 5963eae | whole system | 100,000 | 3,225,847 | 0 |
| | with `--meddling` | 20,000 | 1,335,239 | 0 |
| | with `--lingering` | 1,000 | 32,255 | 0 |
| | the log | 100,000 | | 0 |
| 24ca370 | whole system | 100,000 | 3,265,082 | 0 |
| | with `--meddling` | 10,000 | 667,046 | 0 |
| | the log | 100,000 | | 1 |
| 3b8d68b | with `--narrow` | 3,200 | | 2 |
| 9aaac02 | whole system | 55,000 | 1,783,862 | 0 |
| | with `--meddling` | 35,000 | 2,349,385 | 0 |
| | with `--narrow`, those 3,200 among them | 8,000 | 646,708 | 0 |
| | with `--lingering` | 2,000 | 64,816 | 0 |
| | the log | 100,000 | | 0 |
| ee4fda0 | whole system, plain, meddling and narrow | 30,000 | 1,416,720 | 0 |
| | the log | 100,000 | | 0 |
| 33fb757 | whole system | 4,750 | 162,935 | 0 |
| | with `--meddling` | 3,800 | 266,220 | 0 |
| | with `--restarting` | 1,900 | 66,720 | 0 |
| | with `--lingering` | 160 | 5,071 | 0 |
| | the log | 45,000 | | 7 |
| 4e4b311 | whole system, from seed 7,100,000 | 2,200 | 72,856 | 0 |
| | with `--meddling` | 6,100 | 423,627 | 0 |
| | with `--narrow` | 6,250 | 513,506 | 2 |
| | with `--keeping` | 710 | 111,249 | 0 |
| | with `--restarting` | 550 | 19,519 | 0 |
| | with `--lingering` | 55 | 1,754 | 0 |
| | the log | 71,500 | | 0 |

Of the two at 4e4b311, seed 7103728 healed in 5.1 s. In seed 7106162 the judge found no cause for two pulses that a source was not live for. We first took it for
the operator's close, and then for a split pulse. A trace showed that the source had joined again after that close, and lost power before it gave a cursor.
The life after that is not taken to resume, so it is not live for the pulses left open, as the manual says. Their events and their charge were both left out.
The judge does not model a life that sends nothing, and was left as it is.

The runs at 33fb757 shared a busy machine, and were stopped after an hour. Two of the log's seven were
[a stuck reader](bugs/reader-waits-for-an-entry-that-is-not-coming.md). The other five came after an emptied etcd.

**The two narrow storms were a wrong answer to a command.** After a takeover, the timing stream's pulses
waited for its settings to be read back. A stop was answered with the newest pulse, and the run's preset
then ended it at an earlier one. Counts were exact. Commands now wait with the pulses.

**The log's failure was the simulation's own.** In log seed 7094257 nothing more was trimmed. The log's
simulation has a stand-in for the archiver, whose disk had kept entries 83 and 84 beyond a gap through a
power loss. Once it had filled the gap it released them, ahead of its own reader, which then waited
for entry 83. The real archiver reads on from the end of its files, and releases no further. With the
stand-in doing the same, those 100,000 seeds all pass.

**A false alarm is left.** About ten times in 200,000 log seeds, a reader said that an entry had left the log and
was not in the archive, and then read on. A gateway would refuse the one request that needed it. The cause
was not traced. For a seek by pulse, an archiver that is only behind gives the same answer as one that
has deleted the entry, which may explain half of them.

## A pulse that no one node could find

Log seeds 2045406 and 2072916, two of 100,000, failed with "an abandoned stream hides entries". We suspected the
new takeover, but it had finished, and every entry was there. The stuck reader was seeking a pulse.

A node finds a pulse's place only if it also holds the entry before, or a hole could hide an earlier place. In both seeds
the place was a segment's first entry, and no node held both it and the one before. In one the stream had moved to three
other nodes, and in the other the one node in common had a cloned disk. The rule is as old as c06fc0c. It takes
five log nodes or more and a seek to just that entry, which is why so few seeds meet it.

A node that cannot find the place now says how far its own entries rule it out, and the reader passes that on.
Starting at the earlier entry would have needed no new field, but a node cannot tell whether the next entry is the
place or thousands before it, or trimmed. `AReaderFindsAPulseWhereItsStreamMovedToThreeOtherNodes` fails without the change.

## 100,000 seeds of each, after the handling of lateness was rewritten

At a7a8575, from seed 2,000,000. They took 320 cores about eight minutes, and were not repeated after the fixes.

| simulation | seeds | failed | cause |
| --- | --- | --- | --- |
| The log | 100,000 | 2 | A reader could not find a pulse where its stream had changed nodes (c9e5866) |
| Pieces | 100,800 | 5 | A starting archiver denied a piece (8335f0f); a sign-off took two records (7f1c73a) |
| Plain, meddling and restarting storms | 24,960 each | 0 | |
| Lingering storms | 1,280 | 0 | |
| Narrow storms | 24,960 | 17 | Two were judged too early (9f762f0). Fifteen healed in 5.0 to 6.9 s; see [priorities.md](priorities.md) |

None lost or miscounted an event. A few hundred seeds, which is what each change had been given, had shown none of them.

# A part of a scrub counted as a pass

**Seen.** The independent check's `every_disk:archiver:damaged` flips three bits in each file of one archiver, and restarts it. It waits until `archive_scrub_passes_total` is 1
and the status is clean, and goes on to the next archiver. With seeds 441 and 443, on a machine with a load of about 40, some pieces were then in no archive.

**Wrong guesses.** That two archives shared one file of pieces, which the inodes ruled out. That the status left out the holes of stripes, which it does not.

**Cause.** The times of the repairs' tables showed it. The first archiver repaired from the middle of one stream to the end of the last within 1.5 s, did nothing for 4.5 s, and
only then began on the start of the first. The second archiver was damaged during that rest.

The scrubber starts at a random place, so that restarts leave no part unread for ever. It counted a pass on reaching the end, however little it had read. So the one figure by which an
operator can tell that a suspect disk has been checked could say so before it was. Earlier releases count in the same way. The check passed whenever repair outlasted the rest, or
no entry happened to be damaged twice.

| option | verdict |
| --- | --- |
| **Do not count the first lap.** | Chosen. The scrubber reads exactly as before. The first count comes after one and a half laps on average. |
| End each pass where the first began. | Not built. The first count would come half a lap sooner, for a second cursor. |
| Keep the status unclean from any damage until the next whole pass. | Not built. One bad sector would hold up upgrades and reboots for a week. |

The operator's guide now says that a clean status knows nothing of damage that has not been read.

**Test.** `AScrubCountsAsAPassOnlyIfItHasReadEverything`, in which four of eight starts failed before the change.

**Cost.** The independent check now waits for a whole lap of archives that go on growing. That fault took 94 and 134 s with three archivers, and 597 s with four under `--spread` on a crowded machine,
where it comes near the 180 s that the check allows each. Ending each pass where the first began would shorten that.

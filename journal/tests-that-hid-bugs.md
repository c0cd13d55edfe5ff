# Tests that could hide a bug

Reviewed after 8c0f843, by a model that had not written them.

| test | what was wrong | now |
| --- | --- | --- |
| `leaders_die` in the independent check | On an idle machine it never fired: bins are saved before a signal can follow their summary. | The leader's sends are delayed by 5 ms through `strace`. With seed 1003 at 200,000 events/s, `one` and `both` fired at the first strike and `paused` at the seventh. The check passed, with `--tamper`. |
| `APace` | It had no successor. | `ARebuild.GivesWayToLateWindows`, which fails if the replayer does not give way, and `GoesOnAtFullPaceWithTheBeamOff`. A first form of the former slowed the ingests, and passed without giving way, since bursts looked like a backlog. |
| `ARebuild.EndsThoughWindowsNeverComeInStep` | Restarting the workers healed the slow ingests, so windows did come in step. | They stay slow, and it passes. |
| The log's model | Two reboots with two moves had left CI, and three with two was not searched. | Both are back. The first is safe in 27.9 M states, in 2.2 GB. The second, in `--large`, was safe in 119 M states, searched once with hash compaction. |

## Changed after they had failed

| change | verdict |
| --- | --- |
| 9f762f0 and 28a4e4e, when a storm is judged | As strict. The judge still requires every answered start to be retired, and the limit for complete windows is measured before the new waits. Those give the audits up to two more limits, which no promise bounds. |
| db3840b, the frame that counts its unlisted readings | Stricter. It requires exactly one complete frame of the run among all frames, and not among the last ten. The values that it expects were unchanged. |

## Weakened by the fixes since 8c0f843

Found by reading, by a model that had not changed them.

| test | what was wrong | now |
| --- | --- | --- |
| A large cluster's backlog | It could fail neither by catching up nor by not. | Seed 0 must show the [open bug](bugs/overload-feeds-itself.md). Seed 11 is not live either, so it is no ordinary test. |
| `FindsTheEndWithoutEtcdAndOneNode` | 3 s before the faults stepped round what is still open. | The old case is back, as a known issue. |
| An undone etcd disk | Every stop waited until the start was listed. | A disk alone gets no wait. A whole host without the wait is a known issue. |
| The log's simulation, abandoned stream | No reader started on it. | One starts from the beginning once the writers are dead. |
| The log's simulation, a refused disk | Any swap excused a lone term, in any later storm too. | The disk must have been out at or since the emptying of etcd, in this storm, and no other disk may know its term. 3,000 seeds pass. |
| A host with another description | It no longer took part in the founding. | `test_a_host_whose_file_differs_at_the_founding_is_named` |
| A viewer after a restore | A poll that skipped new frames passed. | It must go back, and bring every new frame. |
| The Python client's `mark` | No test needed it. | `test_a_poll_carries_the_last_frames_mark_until_a_restore_undoes_that_frame` |
| A removed instrument's drain | It left out one directory at a time, and passed with none. | It leaves out each of three hosts. |
| A removed instrument's repair | It had come to wait for the second copies. | The case in which no archive has the last run is a known issue. |
| A backlog that lasts while it shrinks | Only the large simulation tested it. | `ABacklog.LastsWhileItShrinksAndEndsOnceItStandsStill` |
| Disks that fill while a source is away | It took an impossible audit. | A case without the kills demands an equal one. |
| A plain client's token | No change of the product could have made it pass. | It goes by the gateway's URL, with its scheme. |
| A wrong watermark that is outwaited | It could pass or fail. | It must fail while the bug is open. Three other open bugs' tests stay races, since a stall might let them pass. |

## Passed without their fault

| test | now |
| --- | --- |
| `ABacklog.IsWorkedOffThoughEachSyncTakesLong` | Nothing is acknowledged 0.9 s after the pause. |
| `StampsOverABreakInTiming`, `AStormOfReadings`, `Stamps.HoldThoughOnePulseOfAnOutageHasAWrongTime` | Readings are unsaved when each outage ends. |
| `Stamps.HoldThoughTimingsClockIsSetBackInAnOutage` | The source is in trouble when the outage ends, and its readings are unsaved. |
| `ReplaysDoNotWaitForAKeeperWhoseDiskHangs` | The replays take a second longer than with sound disks, for one of the two keepers. |
| A replaced host that starts first | It has processes before the others start. |
| A deletion of a finishing run | A first one must give up with nothing deleted, in place of a sleep. |

## Could fail on a busy machine

| test | what was wrong | now |
| --- | --- | --- |
| `test_a_source_is_killed_and_starts_again` | The player took a batch that had died with its first life for saved, once the second had sent that pulse again. So the judge expected both. | Only the last life's batches are settled. One life always dies with unsent batches, which fails without that. |
| `test_uncounted_events_that_lose_every_copy_are_written_off` | It interrupted a generator that slow log nodes had left behind, which then waits only 5 s. Disks that are slow for 55 s show it. | It waits until the generator has caught up. |
| The same test | Once, a complete frame of a lost window came after the old root's last. By reading, the new root had completed a window whose bins alone were lost. | The window must have been shown before, and its count must still be right. |
| A wrong watermark before a silence | A stall of 8 s made the watermark true. | A try whose events were not sent within 6 s is made again. Waiting for their outcome does not count. |
| The export of a run with lost timing | The archive had to be copied within a run of 6 s. | The run goes on until 270 pulses after the copy. |
| `RecountTest.WaitsFor...` | A thread that fed the archive could stall. | The reader's own looks make the archive grow. |
| A removed instrument's drain | It did not wait for the archive. | It does. |

## Storms

From seed 2,000,000, 580 narrow, 540 meddling and 540 restarting storms passed. That is too few to show the one
narrow storm in 1,700 that healed late in [the long runs](what-storms-missed.md), which have still not been repeated at their size.

A model that had not written them checked the last three changes. The written-off test's bound by window is looser than
one by `seq`, but rightly so: a new root may complete a window that the old one began, and its events are still compared
exactly. Its wait for the generator, and the wrong watermark's second try after a stall, change no verdict.

## Damage that missed, since archives take files over

Two tests damaged a calibration of four sections by position, in any `.entries` file over 1 MiB. Both failed now and then after c6601651.
Each archiver decides for each section whether it lies in the chunk (E) or in a taken file (P), and a taken file begins a new chunk. In 26 clusters, 10 had a P, and 7 of those had unlike copies, such as `EEPP` and `EPEE`.
So the first test could find nothing between two sections. The second could damage another section in each copy, and the archivers then rightly mended each other.

They now parse the records and follow their references. They passed in all 26, so the product is right in both layouts. They also load another table if no ticket came between the sections, which was luck too.

A taken file also holds pieces that nothing refers to: those whose sync was over a second late, which the archiver wrote itself. Three tests damaged the middle of such a file, and now choose a piece that is referred to.
One of them had failed once at a load average of 110. This is the likely cause, but that run's files were gone.
Tests that delete `.entries` files are sound, since a taken file is nothing without its chunk.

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

## Storms

From seed 2,000,000, 580 narrow, 540 meddling and 540 restarting storms passed. That is too few to show the one
narrow storm in 1,700 that healed late in [the long runs](what-storms-missed.md), which have still not been repeated at their size.

# A drain left a removed instrument's data behind

Filed as `hosts/removed-instrument-loses-archive`.

**Found by** Independent test of changes of hosts, by a model. Two scripts show it:
`removed-instrument-loses-archive` and `drain-never-ends-after-removed-instrument`.

**How it showed** An instrument left the file, and two hosts were drained and replaced. Each drain said that
the host could go, and the instrument's archive went with them. If its last pieces were still in the log, the
drain never ended.

**Cause** Archivers know only the streams of the file's instruments. No others are copied, counted or
released.

**First attempt** The drain was refused if the host had an archive or pieces of such an instrument. That gave no
upkeep: a lost or damaged disk still cost its archive a copy.

**Second attempt** Archivers told each other what they held of such instruments, and copied what fewer than two hosts had.
That left out [what was still in the log](removed-instrument-loses-its-last-events.md), and refused drains because of it.

**Fix** The instrument's streams keep their keepers, which go on as before. That file has the mechanism and its cost.

**Test** `tests/cluster/test_removed_instruments.py`.

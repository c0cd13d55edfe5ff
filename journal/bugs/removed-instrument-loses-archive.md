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

**Fix** An archiver also opens the streams that it finds of instruments which the file lacks. It scrubs them, and tells
all archivers what it holds. Where fewer than two hosts have an entry, one more copies it, with the instrument's
description and deletions. A drained host counts as no copy, so the drain waits for that. No log can say which history
those entries are of, so nothing is stripped, merged or given up until the instrument is put back.

**Cost** Three new messages. A keeper that is away for over a minute leaves a third copy. An archiver reopens its directory
once before it takes such a copy. A drain is still refused while the host's log node has the instrument's last pieces: see
[removed-instrument-loses-its-last-events](removed-instrument-loses-its-last-events.md).

**Test** `test_a_removed_instruments_archive_is_repaired`,
`test_a_host_with_a_removed_instruments_data_is_drained_once_that_is_copied` and `RetiredCensusTest`.

**Still open** What was not archived when the instrument left stays in the log until it is put back, and the status is clean
if it all came in small batches.
Nothing was tried. `test_a_removed_instruments_last_run_is_archived_before_the_status_is_clean` is expected to fail.

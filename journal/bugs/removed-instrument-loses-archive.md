# A drain left a removed instrument's data behind

**Found by** Independent test of changes of hosts, by a model. Two scripts show it:
`removed-instrument-loses-archive` and `drain-never-ends-after-removed-instrument`.

**How it showed** An instrument left the file, and two hosts were drained and replaced. Each drain said that
the host could go, and the instrument's archive went with them. If its last pieces were still in the log, the
drain never ended.

**Cause** Archivers know only the streams of the file's instruments. No others are copied, counted or
released.

**Fix** The drain is refused before anything moves if the host has an archive or pieces of such an instrument.
The message says to put the instrument back for the drain, or to move its folder away.

**Cost** That is a refusal, and no upkeep: while an instrument is out of the file its archive is not repaired,
so a lost host still costs it a copy. Keeping it would need its description on every new host, and was not
attempted.

**Test** `test_a_host_with_a_removed_instruments_data_is_drained_only_with_it`.

# A deletion trusted an export that lacked later events

Filed as `beamline/late-events-after-export-are-deleted`.

**How it showed.** A run was exported, 7 late events were saved for it, and `archive delete --run` asked nothing. The 7 were in no file.

**Cause.** The export's note said who and when, but not what the file held. And a deletion named only pulses, so archivers also
dropped any late event of those pulses that came after the order.

**Options.**

- Clearing the note when late events come mends the script, but not the events that come between the check and the deletion.
- Refusing late events of a deleted run needs ingest to know of deletions, and still has that gap.
- A deletion that names the late events that it may take has no gap. This was built.

**Fix.** An export reads each source's numbers of events back from the file, and leaves them in the run's record with the file's
checksum. A deletion goes ahead unasked only if that manifest has every late event that is known. Either way its order carries,
for each source, how far late events were known when it was judged, and archivers keep the rest. It also keeps those that have yet to
be counted. `export --only-late` writes what was kept, and a second deletion may then take it.

The bound was meant to be one offset. But frames know late events only by the watermark under which they came, and those of stored runs
are known in no other way. So it is an offset or a watermark.

A note of 14da856 still vouches for a run without late events. A deletion does not look for the file, which has usually been moved by then.

The rules are now in `src/pipeline/deletion`, with no prompts, waits or I/O.

**Cost.** HDF5 goes back to rewrite its tables, so the checksum cannot be taken as the file is written. The file is read again from the disk.
Exports of 50 M events, alternately on a busy machine, took:

| version | seconds |
| --- | --- |
| Without a manifest | 0.46 to 0.64 in six runs |
| Read back plainly | 0.65, 1.48 and 1.50 |
| Read back 32 MiB ahead, which was kept | 1.13, 1.01 and 0.94 |

**On the way.** A late event with an id of no bank was stored in the banks' type of id, which may be too narrow for it. Such groups now have 64 bits.

**Tests.** `test_a_deletion_takes_only_the_late_events_that_were_exported_or_named`, `ExportCoverTest.*` and
`LateDeletionTest.ThoseBeyondItsBoundStayUntilALaterOrder`.

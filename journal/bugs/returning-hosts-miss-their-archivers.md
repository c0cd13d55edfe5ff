# After a table by role, hosts that return do not get their archivers back (open)

**Found by** Independent test of recent changes to hosts, by a model.

**How it showed** A table had become one list. Two hosts were off, were taken out of the file, and returned
with their disks. They got archivers with new numbers, so both copies of the timing stream lay intact in
directories that nobody opened, and a recount failed.

**Cause** The places remember only which host a log node left, and give back the archiver of the same number.
After a table the numbers differ, and while the file is a table nothing is remembered.

**Fix** None has been tried. The places would have to remember each archiver's host too, in both forms of the
file.

**Test** `OpenBugHostsThatReturnAfterATableBecameOneListGetTheirArchivers`, which is expected to fail.

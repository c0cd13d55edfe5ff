# Hosts that returned did not get their archives back

**Found by** Independent test of recent changes to hosts, by a model.

**How it showed** A table had become one list. Two hosts were off, were taken out of the file, and returned
with their disks. They got archivers with new numbers, so both copies of the timing stream lay intact in
directories that nobody opened, and a recount failed. So it was in a table, and beside a replacement.

**Cause** The places remembered only which host a log node left, and gave back the archiver of the same number.
After a table the numbers differ, while the file is a table nothing was remembered, and a number that another
host worked under could not be given back at all. An archiver with data could even be taken from a host that
stayed, if the idle log node of its number had come to be there.

**Fix** The places remember each directory that an archiver leaves behind, in both forms of the file. When its
host is listed again, an archiver opens it, whatever that one's number. The keepers then copy what they lack
from it, as from any former keeper. Only an archiver that has never had a stream leaves a host that stays.

**On the way** Giving each host its old number back abandons what the successor has archived since. Never
using a number twice would strand disks that are moved to a new machine. Renaming a directory fails at a
mount point. A recount then took a local directory for every archiver whose directory has that name, and did not
ask those. An independent test of the fix, by a model, found that.

**Cost** The keys `left_archives`, `idle_archivers` and `directories` in the places. A host may run several
archivers after it returns.

**Test** `EveryArchiveOfAListedHostIsOpenWhateverCameBefore`,
`HostsThatReturnAfterATableBecameOneListGetTheirArchives` and
`test_hosts_that_return_beside_their_replacements_bring_their_archives`.

**Checked** by a model that had not changed it: the test of returning hosts first looked at the files that the archivers had open. It now goes by their own report and by recounts, which is slightly weaker.
It passes without the fix to the recount, which only the independent test showed.

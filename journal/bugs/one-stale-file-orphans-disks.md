# One start with an old facility file made three hosts abandon their disks

**Found by** Independent test of the operator's procedures, by a model.

**How it showed** Three hosts had become six. One was started with the old file, and was then put right as the status advised.
The three newer hosts dropped their log nodes and archivers for empty ones, and two runs were in no archive.

**Cause** The host gave those disks successors, and then gave their hosts new ones. Its record fitted everybody's file and
had seen most changes, so all took it, though nobody else had seen the hosts leave.

**Fix** A record carries the places from before a change of the file, until most hosts that had disks have made the same change, or
all that now have. If the next file takes the change back, or lists a host that lost a disk by it, it is applied to those places.

**On the way** Asking the others first would not help while they are stopped. Always going back to the earlier places
would move disks when two right edits follow each other quickly. Neither was built. The test then showed that the host's etcd
member kept ending, since the stale file had another member elsewhere. A member that joins now takes its peers from etcd.

**Cost** One small file and field. Each host asks up to eight others every 2 s until a change is agreed. A stale file on most
hosts is a change like any other.

**Test** `test_a_start_with_a_stale_file_moves_no_other_hosts_disk`, and `AgreedPlaces` in `tests/cluster/places_test.cpp`.

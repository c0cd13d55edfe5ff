# The status counted one disk's room three times

**Found by.** An independent test of expiry, by a model.

**How it showed.** On one machine with 51.5 GB free, the status said that the archives had room for 140.9 GB. The alert and `keep_free_percent` had the same sum.

**Cause.** Each of three archivers reported the whole disk's room, and three places added those up.

**Fix.** An archiver knows how many on its host share its file system, and also reports its share of the room, as `archive_free_share_bytes`. All three sums use that. The share follows a deletion at once, where the room was
measured only now and then, so `keep_free_percent` no longer deletes further runs on an old figure.

**Failed attempt.** The number was first fixed at the start, and a change of it restarted a host's archivers. A test of draining caught that. It now follows the roster.

**Cost.** One more metric. Hosts that mount one file system from a server still count it once each.

**Test.** `test_archivers_that_share_a_disk_count_its_room_once`.

# An archiver vouched for new events in a file that it no longer had

**Found by.** A reading of the archive's code, by a model. An independent test of the disks, by another, then showed it.

**How it showed.** The `.pieces` link of an open chunk was removed. A whole run was then saved, with a clean status, and the log trimmed it. When the partner's host was replaced, 356 entries were in no archive.

**Cause.** Before an archiver says that it holds entries, it reads them back by their file's name. Bodies in a file that it has taken over are checked earlier, under the log node's name for it. Nothing looked for the archiver's own link again.

**Fix.** That step also requires the link to be there, and long enough. Otherwise the chunk is closed, and the entries are written again in a new one.

**Test.** `TakingOverTest.ItVouchesForNothingNewInAFileWhoseLinkHasVanished`.

**Cost.** One `open` each time that such a chunk is secured.

**Left.** The entries from before the link vanished are like any other damage: the scrubber or a reader finds them.

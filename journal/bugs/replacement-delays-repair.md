# Replacing a lost host put the repair of its copies off by ten seconds

**Found by.** `Storm.HealsWhileWholeHostsAreLostAndReturn`, whose seed 0 began to fail after changes to the ingest and the archive had shifted its course. No release had the bug.

**How it showed.** 20 s after a host was lost, 51 old entries of a stripe were still in one rack. The status said that other archivers were copying them, and none was.

**Wrong guess.** The check of an archive's history had just been rewritten, and the entries' only holder had been restarted, so that was suspected first.
A trace of each archiver, once a second, showed that the holder was only waiting, and that the others had begun to wait again as well.

**Cause.** An archiver listens for 10 s before it takes silence for absence. Until then, it neither shows entries that no partner can confirm, nor hands any on.
That wait began afresh with every change of the plan, and healing changes the plan just after a host is lost. The holder restarted at 50 s, the host was replaced at 55 s, and copying began at 65 s.

**Fix.** Those two steps go by how long the archiver has been running, under whichever plans. Verdicts that something is lost or may be dropped still wait afresh, since a newly planned archiver may not have spoken yet.

**Test.** That storm, with the same seeds and limits.

**Cost.** Just after a change of the plan, an archiver may have a third copy made of entries whose other holder it has not heard yet.

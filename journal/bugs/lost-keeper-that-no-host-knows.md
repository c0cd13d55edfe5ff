# Pieces of a lost keeper that no host knows are never given up (open)

**Found by.** The test of a half-added host, once pieces had [two copies](../two-copies.md). It loses two hosts of four at once, which is beyond the promises.

**How it shows.** After `halvard archive write-off`, the status goes on saying that recent events of the bank may have only one copy. With three copies it is clean.

**Cause,** by reading. The two hosts had both copies of a stripe's newest pieces, whose records name the new host's log node. The others never read the file that added it. A fetcher takes a keeper that it has not heard of for one that it has
not asked, so it never reports those pieces as gone. `archive check` takes them to be still in the log.

**Why it stays.** The fetcher is right not to give up by itself: the keeper may only be unknown so far, and would then drop the pieces. A write-off has to say so, and has no way to yet. Adding a host gives the cluster a log node of that number, which should
end the wait. That was not tried.

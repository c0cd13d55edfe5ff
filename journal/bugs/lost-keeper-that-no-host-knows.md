# Pieces of a lost keeper that no host knew were never given up

**Found by.** The test of a half-added host, once pieces had [two copies](../two-copies.md). It loses two hosts of four at once, which is beyond the promises.

**How it showed.** After `halvard archive write-off`, the status went on saying that recent events of the bank may have only one copy. With three copies it was clean.

**Cause.** The two hosts had both copies of a stripe's newest pieces, whose records name the new host's log node. The others never read the file that added it. A fetcher takes a keeper that it has not heard of for one that it has
not asked, so it never reported those pieces as gone. The stripe's archiving stood still behind them, and `archive check` took them to be still in the log.

**Fix.** The fetcher is right not to give up by itself: the keeper may only be unknown so far, and would then drop the pieces. So the operator says it.

- An archiver that waits for such a piece says so, in `status` and to `archive check`.
- A write-off first tells it how many log nodes there are. If it knows just as many, it gives the others up for the pieces listed so far. Those that a known host has are archived as usual.
- The rest are then an ordinary loss, which the command names and writes off.
- Archivers tell any other reader that a piece is written off, so replays and reductions do not wait for that keeper either.

| option | why not |
| --- | --- |
| Write off every piece whose record names the unknown keeper | Most of those have a copy on a known host, so runs would be called lost that are whole. |
| Archive past the hole, and let repair fill it | After a restart nothing would look at the pieces behind it again, and the log could never release them. |

**Tests.** `test_the_loss_of_all_hosts_that_knew_of_a_stripe_is_reported[2]` and `WaitsForAKeeperThatItDoesNotKnowUntilThatIsGivenUp`.

# A deleted term was reported as lost

**Seen.** On four hosts with terms of 128 entries, we deleted short runs at random. `halvard status` and `halvard archive check` then said that one term of a bank was in no archive,
and advised a restore or a write-off. The term lay inside a deleted run. The complaint stood for over a minute, until the cluster was restarted.

**Cause.** A deletion first removes chunks, and then writes marks in the holes. A hole is known to be inside the deletion only by the next chunk that the archiver holds. A chunk was meant to be
judged in the same way, but its own last entry counted too. So if the next term had been handed on and the deletion ended in it, the chunk went and its hole got no mark.
Usually the other copy was marked, and repair copied that mark. Here neither was.

We first suspected that the next chunk had been handed on between the two passes. A list of the files' comings and goings in another trial showed a chunk going unmarked three seconds after its neighbour had left.

**Fix.** Only the next chunk that is held counts. Such a chunk is now an edge, which loses its events and keeps its entries.

**What stays.** The race that we suspected is not excluded, but it must strike both copies at once.

**Test.** `RemainsTest.ADeletionThatEndsInAnothersTermLeavesNoHole`.

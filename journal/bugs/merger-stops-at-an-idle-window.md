# After an overload, windows stayed partial for good

**Found by.** The simulation of `AfterTheNodesPortsWereFull`, run by a model with other seeds and a longer beam.

**How it showed.** In 2 of 60 seeds, the backlog was nearly worked off when two shares stopped. They were still missing 25 s later, though every process
was well. Both mergers said that a node's part was not arriving. It was not tried on real processes.

**Cause.** A node sends nothing for a window in which its shares are idle. The merger learns of such windows from the deltas of share 0, strictly in order.
When one merger stands in for another, the root has each skip what the other has given. A route that was already past those windows ignored the skip, and so waited
to be told of a window that would never come. It learnt of no later one, and stopped at its next idle window. A stand-in could not help, since it is silent about that window too.
One merger in that state is carried on by the other, but a backlog had brought both into it.

**Fix.** A skip moves on what every route waits to be told.

**Wrong guess.** One node's port stayed full, so we first took it for an overload. That was [the standby's doing](standby-reads-a-backlog-again-and-again.md).

**Cost.** None.

**Test.** `ARouteThatIsAheadOfShare0.PassesItsIdleWindowsAfterShare0HasSkippedSome`. The two seeds then recovered in 13 and 14 s.

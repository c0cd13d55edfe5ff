# A piece that went to a spare host ignored racks

**Found by.** Reading the code, during the fix of [the same mistake in the log](spare-in-the-same-rack.md).

**How it showed.** In simulation, with one keeper dead, every piece had two of its three copies in one rack.

**Cause.** The source chooses the spare, and did not know the racks.

**Fix.** The layout names each host's rack. Each copy goes to the best host of a rack that has fewest of those signed for or
chosen, unless that host is doubted, behind or already tried and another is not.

**Cost.** A source waits for a somewhat slower host in another rack. Both receipts could still come from one rack, which
lost events until [one rule for racks](../one-rule-for-racks.md) forbade it. A source built with 8c0f843's library ignores the racks.

**Test.** `PieceSender.ASpareIsInTheRackOfTheKeeperThatItStandsInFor`.

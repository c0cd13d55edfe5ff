# A piece that goes to a spare host ignores racks (open)

**Found by.** Reading the code, during the fix of [the same mistake in the log](spare-in-the-same-rack.md). It has not been shown.

**Cause.** The source chooses the spare, and does not know the racks. So two copies of a piece may share one.

**Tried.** Nothing.

**Test.** None yet.

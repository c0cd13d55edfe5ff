# A long outage leaves a gap in a region's plot (open)

**Found by.** The manual admitted it. An independent check of the documents, by a model, found it missing from the known issues.

**How it shows.** A page that is cut off for over a minute, or whose gateways both restart, has no counts for its regions in the windows
between. No count that it shows is wrong, and a recorded spectrum of the region has every event.

**Cause.** A region is counted only in a gateway's memory, from each frame as it passes, until a minute after its last view.

**Weighed, and not built.** Keeping regions for longer does nothing for a restart, and every shape that a user has dragged through would go on
being counted. The whole fix is to read up to 18,000 frames' bins back from the log for each region, which gateways have no way to do.

**Test.** `LiveStateTest.OpenBugARegionHasTheWindowsOfALongOutage`.

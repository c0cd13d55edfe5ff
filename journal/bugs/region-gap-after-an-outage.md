# A long outage left a gap in a region's plot

**Found by.** The manual admitted it. An independent check of the documents, by a model, found it missing from the known issues.

**How it showed.** A page that was cut off for over a minute, or whose gateways both restarted, had no counts for its regions in the windows
between.

**Cause.** A region was counted only in a gateway's memory, from each frame as it passed, until a minute after its last view. After a
minute's outage the page also did without the frames that it had missed.

**Fix.** A region's view with `pulses:FIRST-LAST` is read from the log, as any sum of a range is. The page looks each second for complete
windows that lack a count, and asks for up to 600 at a time. After a long outage it fetches the missed frames while live ones go on.

**Weighed, and not built.** Keeping regions for longer does nothing for a restart. Reading all 18,000 windows back for each region would
cost gigabytes after a gap of seconds.

**On the way.** The page's test first failed by its own means: Chromium drops downloads beyond ten a second, and Node's `assert` without a
message took 15 s to make one.

**Cost.** After an outage a gateway reads the bins of its windows once for each region.

**Tests.** `LiveStateTest.ARegionHasTheWindowsOfALongOutage`, which now names its range,
`LiveStateTest.ARegionsPastWindowsHaveTheirCorrectionsFromBeforeAndAfterTheyAreRead`, and "regions have every window after ..." in
`web/tests/outages.test.ts`.

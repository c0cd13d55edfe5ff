# The status was clean for a moment after an heir's disk was replaced

**Found by.** An independent test of storage and the operator's tools, by a model.

**How it showed.** An archiver that held only handed-on terms restarted empty. For up to half a second the status was clean. A script that then replaced the next disk lost events.

**Cause.** That archiver had a part in no stream, and so nothing to report. The others believed its old word until they next asked, which they do every 3 s.

**Fix.** At its start, an archiver tells the planned archivers of each stream of which it may be an heir and has nothing. It reports a problem until one that is on duty gives a receipt, or until its old word has lapsed.
A fixed wait would have slowed every start, and every turn of an upgrade.

**Cost.** Two fields at the end of `Holding`. An earlier release gives no receipt, so during an upgrade such an archiver reports for 11 s.

**Test.** `Evening.NoStatusIsCleanUntilAnEmptiedArchivesTermsHaveTwoCopies`.

# `keep_free_percent` deleted nothing while the exporter's host was dead

**Found by.** An independent test of [an earlier fix](reboot-expires-runs-early.md), by a model.

**How it showed.** The working exporter's host was stopped. Even with its archive taken as empty, 80% were free and the rule asked for 88%. No run went, and the status did not say why.

**Cause.** An exporter that came on duty knew no archive's size, and an unknown size counts as ample.

**Fix.** The sizes are kept in etcd, in a new last field of the ages. Ages without it are still read. If no exporter has saved an absent archive's size, the status says so once the others lack room.

Guessing the size from the others was rejected. A guess that is too small deletes runs early.

**Cost.** With that rule, each saving of the ages grows by an address and a number for each archiver.

**Tests.** `SilentArchive.HasTheSizeThatAnEarlierExporterHeard` and `SilentArchive.OfUnknownSizeIsReportedOnceTheOthersLackRoom`.

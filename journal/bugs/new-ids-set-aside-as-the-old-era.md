# Events of IDs that had begun again were added to an old run

**Found by.** An independent test of spools and sensors on a running cluster, by a model.

**How it showed.** Timing's IDs began again at 0. A readout set its batches aside until timing was restarted, and `spool send` added 1,080 events to a finished run that had the same IDs.

**Cause.** Every batch behind the program's watermark was taken for one of the present era.

**Fix.** A wrong watermark explains only the pulses that it closed. So the spool's cursor keeps the watermark before it. A batch that falls over 64 pulses behind that is of the present era or the next,
as are those after it until the program closes a new pulse. The operator must name the era.

A new spool has no watermark to go by, and sent such events as `late` unasked. It now sets them aside if their ID lies over 10 s further behind its join than their age explains.

**Weighed.** Asking at sending whether timing has been restarted since. The operator may send before restarting it. Going by the last pulse with events would fail for a quiet monitor.

**What stays.** IDs that begin again within 64 pulses of where they were cannot be told from stragglers. Batches that f716f8f8 set aside keep the era that it gave them.

**Cost.** A program that sends old pulses again needs `--era` as well.

**Test.** `SettingAside.IdsThatBeginAgainAreOfNoEraUntilOneIsNamed` and `SettingAside.ANewSpoolSendsNoIdsThatHaveBegunAgainAsLate`.

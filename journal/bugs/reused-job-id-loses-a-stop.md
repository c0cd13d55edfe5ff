# In a backlog, a reused `job_id` lost the later run's stop

**Found by.** A second independent test of the connectors, by a model.

**How it showed.** Two runs in turn had one id. Read live they were right. Read as a backlog, the second never
stopped.

**Cause.** Every waiting stop with the open run's id was given to that run.

**Fix.** A stop that was written after a later start with its id, and is for a later time, waits for that
start. The same test suggested that a start which is delivered again would end a later run. It did, so the
cursor remembers the last 32 starts and drops an exact repeat.

**Cost.** About 300 bytes of the cursor.

**Test.** `Runs.WithOneIdEachKeepTheirOwnStopInABacklog` and `Runs.AStartThatIsSentAgainEndsNoLaterRun`.

# Restarting timing did not sign off a source that was away

Filed as `runs/timing-restart-keeps-dead-source`.

Also found as `timing-restart-leaves-a-crashed-source`.

**Found by.** Independent tests of runs and of clients' histories, each by a model.

**How it showed.** A readout had died before `timing restart`. The stopped run never finished, and every frame
of the new era was partial.

**Cause.** Only a connected source's intake carried the restart into its stream.

**Fix.** Half a second after it sees a new era, and so also after it starts, each ingest looks at every
source's last entry. It has the stream's writer sign off any that is still in an earlier era.

**Cost.** One more kind of task between ingests.

**Test.** `PulseIds.ThatBeginAgainWaitForNoSourceThatIsAway`.

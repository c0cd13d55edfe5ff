# After a restore, deleted pieces were called lost

**Found by.** An independent test of upgrades and restores, by a model.

**How it showed.** A run was under way in a backup, and was deleted later. After a restore under the newer archives, `archive check` said that hundreds of its entries were in no archive, and advised a write-off.

**Cause.** One mark stood for the deleted pieces on both sides of the backup. An archiver sets aside what it cannot prove, unless nobody else can give it. Each of the two saw that its partner held those entries, and gave its own mark up.

**Fix.** Entries that both have deleted do not count as obtainable from the partner, so each keeps the part of its mark that the log has released.

**Cost.** None.

**No test pins it.** It takes both archivers deciding at once. A test with a roomy log passed 6 times of 6 without the fix. With a small log it failed without the fix, but also 2 times in 12 with it, and was taken out.

**A race that was left.** Those failures named about ten pieces just before the backup. We take it that a log which is short of room had dropped them without releasing them, so that the archivers gave their marks up for pieces that the log no longer had.
They are deleted events, so nothing is lost, and a write-off ends the complaint. Counting every piece that a partner holds without its events as unobtainable did not help: 6 runs of 20 failed, and that change was dropped.

**A second way to the same complaint.** In 1 of 12 runs of the finder's script, both keepers gave up a whole mark of 229 pieces. From reading, each had asked the other just after that one had hidden its entries.
An empty answer about a deleted entry counted as "cannot be compared", and the partner's older word still said that it could be had. Such an answer is now asked for again, as for any other entry that has left the log.
The script then passed 20 times of 20, which is too few to prove it. No test pins this either.

## The race is mended

**Cause.** A log node drops archived pieces before it notes that, and after a start it checks its note before it passes it on. So an archiver may give a mark up for pieces that the log only seems to have.

**Fix.** The archiver remembers the deleted pieces that it has set aside without proof. Those that then leave the log, and that no archiver has once all have spoken, get their mark back.
Noting before dropping would have mended only the first of the two causes.

**What stays.** It remembers them only while it runs, so the complaint is left if both holders restart within those seconds.

**Test.** `ARestoredLog.HasLostNoneOfTheDroppedPiecesThatNewerArchivesHaveDeleted`, in simulation. A try with real processes, which removed the log's stripe files, passed without the fix, since the journals had those pieces too.

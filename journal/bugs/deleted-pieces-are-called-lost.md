# After a restore, deleted pieces were called lost

**Found by.** An independent test of upgrades and restores, by a model.

**How it showed.** A run was under way in a backup, and was deleted later. After a restore under the newer archives, `archive check` said that hundreds of its entries were in no archive, and advised a write-off.

**Cause.** One mark stood for the deleted pieces on both sides of the backup. An archiver sets aside what it cannot prove, unless nobody else can give it. Each of the two saw that its partner held those entries, and gave its own mark up.

**Fix.** Entries that both have deleted do not count as obtainable from the partner, so each keeps the part of its mark that the log has released.

**Wrong guess.** The first test passed without the fix. Its log was roomy and its barriers far apart, so the log still had every piece.

**Cost.** None.

**Test.** `test_pieces_that_were_deleted_after_the_copy_are_not_called_lost`.

# After a worker's restart, a deletion on full disks waited 10 s for each bank

**Found by** Independent test of the fixes to deletion, by a model.

**How it showed** With eight banks, audits stayed pending for 32 to 77 s, and `archive delete` often failed,
saying that a finished run did not finish. No data was lost.

**Cause** A replay was given up only after 10 s of standing still, since word of a deletion could be about
entries that were read ahead. A node replays one source at a time.

**Fix** Since [a deletion is told only when its window is next](deleted-gaps-stall-audits.md), it is certain,
and the replay is given up at once.

**Cost** Nothing.

**Test** `AReplayer.GivesUpAtOnceAWindowWhoseEventsWereDeleted`.

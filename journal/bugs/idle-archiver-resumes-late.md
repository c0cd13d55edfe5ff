# After a full archive was given room, nothing was saved for up to 30 s more

**Found by.** An independent check of clients' records under faults, by a model.

**How it showed.** Events had been held back for over a minute when space was freed. They were saved again 21 s later.

**Cause.** A stream that waits for room reads no more events, so the archiver took itself for idle, and tried to write only every 30 s.

**Fix.** Entries that wait for room end the idleness.

**Cost.** A full archive writes its frames and timing each second, as a busy one does.

**Test.** `IdleArchive.IsNotOneWhoseEventsWaitForRoom`.

# A power cut right after a takeover lost entries if etcd was lost too

**Found by** The project's own notes, which had made it an assumption of the promises.

**How it showed** In simulation: a writer took a stream over and committed five entries, all power went, and etcd
was emptied. The next writer opened the stream before those five. It was not shown on real processes.

**Cause** Log nodes saved a new chain about 0.3 s after they had begun to acknowledge under it. Without etcd
nothing then named the new epoch, and the next writer used its number again. For the same reason a clone's
disk passed the check of history if its writers were that young.

**Fix** A node holds a writer's entries back until a chain that makes it a member of that epoch is durable.

**On the way** Holding back only the acknowledgement would be quicker, but could leave entries of an epoch that
no disk knows of, to be mistaken for those of its next writer. A first version synced the notes once for each
stream, and with syncs of 3 s no takeover finished; now one write serves all that wait.

**Cost** The first entry after a takeover, or on a spare, waits for two more syncs. A node whose disk has no
room for its notes joins no new epoch. The assumption is gone.

**Test** `Refounding.APowerCutRightAfterATakeoverLosesNoEntry`, and the log's simulation from seed 3,000,000.

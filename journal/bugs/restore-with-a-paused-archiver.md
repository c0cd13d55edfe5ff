# After a restore, archivers with scattered terms dropped valid entries and kept undone ones

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** Seven hosts had evened their archives out, and the cluster was restored under those newer archives.
Two archivers were paused while a new run was counted. Both holders of a valid term then set it aside, so run 1 could not be recounted.
An undone piece stayed in the place of a new one. Archivers also said for good that they waited for each other.

**Cause.** The check of histories was made for keepers that hold a stream whole, up to the log's first entry.

- If an entry before the log's first differed, all that was not proven went. An heir has no entry in common with the log, so that was everything.
- An heir could compare only with partners. If the other holder was checking too, or had not been heard, nothing differed and the undone term was shown.
- An empty answer from a partner that had just hidden its copy counted as "cannot be compared, and can be had elsewhere". Each holder could drop its copy on the other's word.
- An archiver that had been paused took its wait for the others to be over, though it had heard none of them.
- The wait for each other was only a flag that one way out of the check never cleared.

**Fix.** Waymarks now include both ends of every term, of stripes too, and are consulted before any partner. They lie on the log nodes and are restored with the log, so a holder judges its terms alone.
Entries beyond the log's end at the archiver's start count as undone once the stream has gone on, however far it has gone. What nobody else shows is kept, but only after all other archivers but one have spoken.
It goes only if even the entry before the first that differs is with nobody, which cannot be after a restore from a common copy. An empty answer is asked for again, and after a pause the wait for the others begins afresh.

On the way: two keepers encode a piece's head themselves, so copies written by two releases looked like two histories. Pieces are now compared by their batch, time and checksum.

**Not chosen.** Each archiver could record the chain that it last followed, which gives the parting exactly. That needs a new file, and says nothing of archives that are already written.
Waiting for all archivers at every start would hide last copies while a rack is down.

**Cost.** One more blob for each stripe, written twice in a term. An heir asks the log nodes for it at its start.
Entries that have no mark still rest on partners' words: those of terms written before this, and a stand-in's stretch within a term.

**Test.** `ScatteredRestore.SetsAsideWhatIsUndoneAndNothingElse`, which plays stripes as plain streams. Real stripes were tried with the finder's script.
Its first version had one fixed order of events, and passed without the fix, since an heir with many terms nearly always has a later one that proves the rest.
With seeded orders, 23 of 120 failed before the fix and none after. With the waymarks left out, 16 of 80 still failed until a pause restarted the wait, which had at first seemed needless.

# The copy of kept answers was saved, and fetched, only once

**Found by** A lead from a review of recent changes, reproduced in simulation by a model.

**How it showed** If the log nodes did not take the copy of the answers to commands without tickets, there was none until the next such
command. A new ingest then needed an archive, and [answered 503](id-without-ticket-waits-for-the-archive.md) while none could be had.

**Cause** A page counted as copied once its copy had been tried. In the same way, a new ingest took one miss for final, though the nodes
with the copy may only have been slow.

**Fix** Both are tried again each second: the save until it succeeds, and the fetch until the answers are known.

**Cost** One small request a second while either fails.

**Tests** `CopiedAnswers.*`.

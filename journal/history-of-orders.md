# The history of orders

Nothing said who had changed a mask. The timing stream held each order's effect, but its giver only for runs and for
planned changes, and finding even those meant reading the whole stream.

Each order is now the body of the timing entry that first has its effect, and points to the one before. So the two
are saved together, a repeat is told by the same id as the command, the archive keeps it with no new stream, and a page
costs one read for each order. Nodes and roots read only heads, and never get it.

These were weighed, and none was built or measured:

| option | against it |
| --- | --- |
| A stream of its own, or the catalogue | A second write, which a crash can part from the first, and a second writer to take over. |
| The newest order's place in every head (`Ordered`) | Better for readers: the first page would need no ingest. It is the next step. For now the place is in the writer's state, and a ticket brings it, which writes one empty entry. |

A close goes into its source's stream, and deletions and write-offs go to the archivers. They are added by a second
command, a note. The gateway answers a close only once its note is saved. The archive's commands go on without it, as
they must work while the instrument does not.

A lost entry breaks the chain, so each head also names the newest order: see `bugs/lost-order-hides-older-ones.md`.

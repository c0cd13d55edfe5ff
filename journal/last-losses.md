# The last known losses and stalls

Each was found by reading, and then shown by a test that failed before its mend. None of the rejected options was built.

## A release from a future that a restore undid

A stripe's keeper remembers how many pieces are archived, and an archiver believed it. With that note from a later backup
than the source's stream, new pieces got numbers below it and were dropped: the test ends with acknowledged events on no disk.

| option | why not |
| --- | --- |
| Compare the note with the stream's length. | A keeper that starts late finds the stream long enough again. |
| Compare lives, which rise with the clock. | It rests on a clock. |
| Archivers check each word against its record. | Words come four times a second from every keeper, and a stale disk comes only with a start. |
| **The note names its record, and the log node reads that once at its start.** | Chosen. A note that fails is only a hint lost. |

Archivers now more often start from no word at all, so one that then hears a word far ahead searches again from the stream's
end. Before, it read every record in between.

## A partner's last word

An archiver lets the log trim by what its partner last said, and that disk may be gone. A shorter trust or a handshake only
narrows the race, since a disk can be lost while any message is on its way. That alone is the one loss that two copies are for.
The fault was that the partner came back and *reported nothing*, as the log still had the entries, so an operator could take the
second disk after the late release. Now an archiver that starts surveys the log, and complains until it holds all that was
committed by then. Every word of its earlier life is true again at that point. The model has the case, and a broken variant.

## Lives that never begin

| option | why not |
| --- | --- |
| Take only pieces of a life that an archiver has told of. | Each source's first batches would go inline, and all of them while archivers are away. |
| Ingest signs the life. | It changes what sources and hosts exchange, and leaves the pieces of an undone future. |
| **Drop what came before a survey whose records lack that life.** | Chosen. |

Pieces with far-off numbers in the present life still hold their room until that life ends.

## Writing off timing

Nodes cannot fold without a window, so the order covers every source. The root publishes one window without pulses for the
whole stretch, and the existing orders cover its shares. A first design ended runs by a rule in the root, when a later window was
not theirs. It was dropped on seeing that each entry's state lists the open runs exactly, and works on an idle instrument too.
The first version hid that frame like any skipped stretch, and a sum across it would have passed for complete.

## Writing off unsaved bins

The summary is published and cannot change, so something else must carry the loss. An order in the stream would come after the
frames that it is about, and a mark in the body would need every reader of sums to learn it. The saved frame is amended instead.
It is the only case in which a commit differs between the two streams.

The tests showed a third stall: frames after the last checkpoint left the log, so with the archives lost no root could start.
An idle root now checkpoints. Keeping the log's last 64 frames would also cover roots that die in mid-beam and stay down, but
would pin journal files of every idle instrument. That case, and ingests that restart after the settings in force are lost, still
need a restored copy.

## Empty pieces

Recounting the simulated cluster's runs failed at once. A batch with fewer blocks than stripes has empty pieces, and recount took
those for deleted ones and refused the run.

## Forked disks: what remains

- A clone's log disk passes if the clone's writers opened their streams less than about a second before it stopped, as its notes then
  lack their epoch. An honest disk looks the same after a power cut, and its entries may be committed, so they cannot be dropped.
  Syncing the note first would slow every takeover. Epochs that rise by random steps, or a writer's id in the journal, would close it.
- If all of etcd starts at once with one member's disk from a fork, that member may be elected. The log nodes then refuse their own
  disks wherever the histories differ, and say to empty etcd. Preferring the disk that a host last used would be a race between starts.

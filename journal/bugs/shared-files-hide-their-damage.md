# Damage that a log node found in a shared file stayed in the archive

**Seen.** The independent check's `every_disk:log:damaged` flips three bits in each file of one log node, restarts it, waits for a clean status, and goes on to the next.
With seed 7204, six pieces were then in no archive, and a run could not be recounted. With seed 7206, a piece had one copy under a clean status.

**Cause.** An archiver keeps a hard link to the log node's file of pieces, so one flip spoils both. The log node logged the damage and repaired itself, and the status became clean.
Nobody told the archiver, which went on counting its copy until the scrubber came by: minutes here, and up to a week for a large archive. An operator who waits for a clean status was misled.
Before files were shared, damage under a log node could not reach the archive.

| option | verdict |
| --- | --- |
| Read all shared files whenever the log node restarts. | Not built. That is up to the log's whole limit after every restart, and it misses damage that is found later. |
| Send the archiver a message. | Not built. It is lost if either restarts, and the archive does not know the log's names for its files. |
| Leave an empty file as a note. | Not built. The log may trim the damaged file first, and nothing then tells which chunks were in it. |
| **Give the damaged file a third name, in `damaged/`.** | Chosen. It outlasts trimming and restarts, and the first block tells which chunks to read. |

The archiver lists that folder with its measurements, so the status can be clean for up to a second before it says so.
Damage that neither process has read is still found only by scrubbing, as in any other file of the archive.

**Reviewed** by a second reader, who found no way for a note to lose data. Three limits remain:

- The check reads only what the archive has synced. Damage to a piece between the archiver's reading it and its next sync, about a second, is left to the scrubber even if the log node finds it in that second.
- So is new damage to a file while its check is under way.
- Only an archiver removes a note, so one on a host whose archiver has gone keeps up to 60 MiB.

**Test.** `test_damage_that_a_log_node_finds_in_a_shared_file_is_repaired_in_the_archive`.

# A command after each file

**Problem.** Nothing announced a finished file but a PV of the newest run, so a facility's catalogue had to poll. And a file that moved to tape kept its events from expiring, since retention reads it again first.

These were weighed by reasoning. Only the chosen one was built.

| option | why not |
| --- | --- |
| A Kafka message or a web hook | Each facility has another catalogue, and neither says that a file is stored. A command can do both. |
| Run it at the end of the export's own job | A slow tape would hold up files, and a failed command would have the file written again. |
| Remember what is done in the exporter's directory | Exporters move, and two may be on duty. |
| **Note each success in the run's record** | Chosen. What is left to do follows from the catalogue, as for the files themselves. A command may run twice, which the manual says. |

## What a success is worth

A success is noted with the path and the checksum, so a file that is written again for late events or results is simply not done. Three things had to be added before retention could trust it:

- **Whether it stored is noted at the time.** Otherwise an operator who swaps a catalogue's script for a tape's, and sets the key, would bless every file that only the catalogue had seen.
- **The file is read again just before the call.** The command cannot be expected to check XXH3, and would store a damaged file under the good checksum. It cannot be read afterwards, since it may be gone.
- **The key is part of what the hosts must agree on** before anything expires.

The record has only how the command failed, and its output is only in the status. Output with a time in it would add an entry to the catalogue at every try, and visitors can read their runs' records.

Retries take turns by when they are due. Newest first, as for files, would let thirty runs that always fail keep all older ones waiting.

**Tests.** `tests/e2e/test_after_export.py`.

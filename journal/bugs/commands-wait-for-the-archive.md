# After a takeover, `source close` waited for a stalled archive

**Found by.** Independent test of recent changes, by a model.

**How it showed.** The archivers were paused and the ingests restarted. `halvard source close` did not end, and a command
with an id and no ticket got 503.

**Cause.** The answers to such commands had just come to be kept, in entries that the log trims. A new writer holds those commands until it has
read them back, and the note of a close was one.

**Fix.** The writer keeps a copy of the answers with the log nodes, as a snapshot, and the next takes whichever comes first. If that
is missing too, the gateway sends a close's note after 2 s as an ordinary command, with the same id.

**What is left.** Without the copy, which holds at most 65,536 answers, a command with an id and no ticket gets 503 until an archive
answers, since it may be a repeat. Ingest's report says so. One with a ticket, as all of Halvard's clients send, never waits.

**Cost.** Each such command writes the copy, of about 30 bytes an answer. A close that was noted without the answers, and is
repeated after 128 other commands, is listed twice.

**Test.** `test_a_new_ingest_takes_commands_while_the_archive_is_stalled`, in `tests/e2e/test_saved_stays_saved.py`.

# After a takeover, `source close` waited for a stalled archive

**Found by.** Independent test of recent changes, by a model.

**How it showed.** The archivers were paused and the ingests restarted. `halvard source close` did not end, and a command
with an id and no ticket got 503.

**Cause.** The answers to such commands had just come to be kept, in entries that the log trims. A new writer holds those commands until it has
read them back, and the note of a close was one.

**Fix.** After 2 s the gateway sends the note as an ordinary command, with the same id. Ingest's report names the wait.

**What is left.** A command with an id and no ticket still gets 503 until an archive answers, since it may be a repeat. One with a ticket, as all of
Halvard's clients send, does not. A copy of the answers beside the checkpoints would end that, and was not tried.

**Cost.** A close that was noted so, and is repeated after 128 other commands, is listed twice.

**Test.** `test_a_source_is_closed_while_a_new_ingest_waits_for_a_stalled_archive`, in `tests/e2e/test_saved_stays_saved.py`.

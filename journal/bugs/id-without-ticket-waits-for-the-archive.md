# A command with an id and no ticket can need an archive (open)

**Found by.** It is what the fix of [a wider wait](commands-wait-for-the-archive.md) left.

**How it shows.** The log has trimmed the answers to such commands, and its nodes' copy of them is missing. Ingest restarts while no archive
answers. Such a command then gets 503, though its id is new. One with a ticket, as all of Halvard's clients send, is carried out.

**Cause.** Without the old answers, the new ingest cannot tell the command from a repeat.

**Why no fix is whole.** All that is left within reach is the timing stream's last entry, so that would have to tell a million ids from all
others. A filter of them takes about a megabyte in each entry, and still takes some new ids for old. Their range would serve only ids that
rise. Keeping their entries in the log would keep all timing since. Acting regardless could carry a command out twice. So the 503 stays.

**Test.** `test_a_command_without_a_ticket_needs_neither_old_answers_nor_an_archive`, which is expected to fail. It passes with the copy.

# One heap slowed the generator's backlog

To spare a bank that turns hot [its first touch of memory](../pieces-reach-their-folders.md), 74af3a99 made the generator's threads share one heap. Nobody measured what that cost elsewhere.
`tools/speed_rows.py backlog` then fell from about 260 to 65 M events/s, while the cluster was nearly idle.

**Wrong guesses.** That the log's new rounds for late readers, or the archivers' prompt reading, held the sources back.

**Cause.** The generator spent 38% of its time in `_int_malloc`, under that heap's one lock. With the line taken out again, one run on a busy machine gave 258 M events/s, against 69 just before.

**What stays.** The runs [on 48 hosts](../facility-test.md#answers-from-48-hosts) had the shared heap. It may have lengthened their step before ingest, and it probably shortened the hot bank's p99.
So that figure is not shown for today's generator. Touching the memory before the first pulse would serve both ends, and has not been tried.

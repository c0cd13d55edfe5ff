# A removed instrument's last events lost their copies

**Found by.** An independent test of changes to the archive and the hosts, by a model. A second script,
`drain-refused-after-removal`, shows the same bug.

**How it showed.** An instrument left the facility file while its archive was behind. Its three log nodes then lost
their hosts, one at a time, with a clean status between. Once it was put back, a finished run lacked events.
A drain was refused for as long as the instrument stayed away, even if all had been archived.

**Cause.** Only archivers make new copies of pieces, and they followed only the file's instruments.

**First attempt.** A log node with such pieces reported a problem, so the status was no longer clean. That needed an
operator to put the instrument back, and missed small batches, timing and commands.

**Fix.** An instrument that leaves the file loses only its processes. Each host keeps its description and the keepers
that its streams had, and hosts give both to each other. Archivers go on with it as with any other instrument. This replaced
[the separate repair](removed-instrument-loses-archive.md) of removed instruments' archives.

A source that is cut short leaves pieces that no record lists. Once an archiver has read all records, those hold no drain up.
The source may still have receipts for them when the instrument returns. So a batch that has waited 10 s goes whole to the ingest if
a host that gave a receipt has gone away since.

**Not built.** A `reload` that waits for the archive would not cover a file that is changed while the hosts are stopped.
Keeping the instrument's processes running would clash with the ports of one that takes its place.

**Cost.** A file `instruments/NAME.keepers` and a field in the hosts' records. Archivers keep following the idle streams.
An instrument that a release removed has no known keepers, so its archive may move once. Discarding one now includes its description.

**Test.** `tests/cluster/test_removed_instruments.py`, `ARemovedInstrumentsArchiveStaysUntilItsHostIsDrained` and
`ABatchThatOutwaitsTheHostsOfItsPiecesGoesInline`.

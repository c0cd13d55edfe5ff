# Changes of the file moved archivers without their data

Filed as `hosts/more-archivers-abandons-archives`.

**Found by** Independent test of changes of hosts, by a model. Two scripts show it:
`more-archivers-abandons-archives` and `table-to-list-moves-archivers`.

**How it showed** After `archivers` was raised, or a table by role became one list, two archivers started
empty on other hosts. They were both keepers of some streams, and runs could not be recounted.

**Cause** Only the places of the first `archivers` archivers were recorded, and only if the table named hosts
for them. The others were worked out from the file each time.

**Fix** Every archiver's place is recorded. It stays while its host is listed for archivers or for log nodes.
If that leaves fewer than `archivers` on the hosts for archivers, new ones start there, and get their share by
copying. Raising `logs` moved archivers in the same way, and no longer does.

**Cost** `client.toml` of a table by role gains `[client.places]`. One without it is read by the old rule,
which gives the places that it had. A cluster that has grown may run more archivers than a new one with the
same file.

**Test** `Moves.MoreArchiversJoinThoseThatRun` and `Moves.NoArchiverFollowsANewLogNode`.

# One stream took the room that retention freed, and no further run could expire

**Found by.** [The hour's test](../what-stays-for-good.md#the-second-hour), in its 52nd minute.

**How it showed.** Exports had fallen behind on an overloaded machine, and the archives were full. The last runs that expired made room for `bank2` alone: one archive had 64 MB of it,
and no events of `bank1`. Every export then waited for a stripe of `bank1`, and retention for the exports.

**Cause.** A stream wrote all of its waiting entries or none. One that was behind had 16 MB waiting, which is more than a deleted run freed there. One that was up to date had little, and so took every byte.

**Fix.** While any stream of an instrument lacks room, the archiver finds once a second the pulse up to which all their waiting events fit. Each stream writes that far and no further.
An archiver that has room works as before.

**Weighed and dropped.** Letting exports read other hosts' log nodes would need no room at all, but is a new service. Writing a part of what waits, with no order among the streams, lets the first take all.

**Tries that did not show it.** Failing exports until three to four archives of 30 to 40 MB were full, and then mending them, recovered in four tries of four. So did the hour's test with archives of 45 MB, for 122 runs.

**What is left.** Archives that have no room for one whole run still need an operator. The log's room goes to [whichever source comes first](backlog-takes-the-freed-room.md), as before.

**Test.** `ArchiverTest.TheRoomOfEachDeletedRunGoesToTheOldestThatWaits`.

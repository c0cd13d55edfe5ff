# The status did not name a log node's frozen disk

**Found by** Independent test of the log, by a model, from reading.

**How it showed** With one log node's file system frozen for 20 s, the status said only that the node lacked entries and
was copying them from its peers.

**Cause** A store reported writes that failed, but not writes that never ended.

**Fix** It reports a stall once writes wait and none has finished for 5 s.

**Cost** None.

**Test** `StoreTest.SaysSoWhileItsDiskFinishesNoWrite`.

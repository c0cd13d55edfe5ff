# Both copies of a checkpoint could lie on one machine

**Found by** Independent test of the operator's tools, by a model, from reading the code.

**How it showed** It was not seen on a cluster. In a unit test with three log nodes on one machine, some blobs
had both copies there, and a put was confirmed with no other machine in reach.

**Cause** Blobs chose and counted log nodes, though several share a machine after a cluster has grown or a
host has been succeeded. The log releases frames once a checkpoint covers them, so losing that machine cost a
replay from the archive.

**Fix** A name prefers one log node of each machine before any second, and a put counts machines.

**Cost** Where log nodes share a machine, a worker may not find a snapshot from before the upgrade, and
replays for longer once.

**Test** `SharedMachines`, in `tests/blobs/blobs_test.cpp`.

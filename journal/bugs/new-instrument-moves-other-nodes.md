# Adding an instrument restarted another's nodes

Filed as `hosts/new-instrument-moves-other-nodes`.

**Found by** Independent test of changes of hosts, by a model.

**How it showed** An instrument of 8 workers was added during another's run, and one of that one's nodes moved
to another host.

**Cause** Every change evened out all instruments' nodes.

**Fix** Nodes that have a host move only when the hosts change. New ones go where there is least load.

**Cost** After instruments are added or removed the load may be less even, until a host comes or goes.

**Test** `Moves.ANewInstrumentMovesNoProcessOfAnother`.

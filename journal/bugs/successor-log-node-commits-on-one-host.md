# One machine acknowledged events by itself

Filed as `hosts/successor-log-node-commits-on-one-host`.

**Found by** Independent test of changes of hosts, by a model.

**How it showed** Four hosts became three by the runbook. With two of them then shut down, the third went on
acknowledging, and its disk took 1.9 M of 3.2 M saved events with it.

**Cause** The log node of a host that leaves gets a successor beside another. The roster did not say which log
nodes share a machine, so the two made a quorum. The report blamed the order of spares, but successors already
came last.

**Fix** The roster numbers the machines. A quorum, a segment's nodes, the two answers that let a takeover
claim, the two copies that it keeps an entry on, a source's hosts for pieces and the receipts that ingest
accepts all count a machine once. Only a log that lies wholly on one machine counts processes.

**Cost** A log on two machines needs both, where it used to survive the loss of one of them, on two copies of
which both were on the other. With several log nodes on each machine, one source sends pieces to only one of
them. Sources are told nothing new, so those of the last release get the same protection.

**Test** `SuccessorTest`, `Moves.ASourceIsOfferedOneLogNodeOfEachMachine` and
`Moves.TwoReceiptsOfOneMachineListNoPiece`.

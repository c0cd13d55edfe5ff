# A drained node took work again when it moved

Filed as `hosts/node-drain-lost-when-node-moves`.

**Found by** Independent test of changes of hosts, by a model.

**How it showed** A node was drained, and then its host. On its new host it was running.

**Cause** The order was a file in the first host's data directory. It also stayed there, to drain the node
again if it came back.

**Fix** On several hosts the order is also part of the places that all hosts share. A host deletes the file of
a node that has left it.

**Cost** `[client.places]` may have `drained_nodes`. Draining a node needs some host's `halvard up`. A node
that the last release drained must be drained again for the order to follow it.

**Test** `test_a_nodes_drain_and_its_undoing_follow_it_from_host_to_host` and
`Moves.ADrainedNodeStaysSoThroughAnyChange`.

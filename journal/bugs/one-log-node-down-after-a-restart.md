# After one host had restarted, losing another stopped the instrument

Filed as `history/one-log-node-down-after-a-restart`.

**Found by** Independent test of the clients' record under faults, by a model. A test of the operator's
procedures found its twin, `give-up-leaves-the-catalogue`.

**How it showed** Between runs a host restarted, and the status was clean. When another was lost later,
streams could not be opened. After a power loss, `log give-up` freed the streams that had writers, but not the
list of runs.

**Cause** A quorum names boots, and only a writer renewed it. A stream without one named the earlier boot for
ever, so the restarted node's word counted for little. And an order needs a recovery under way, which such a
stream never had.

**Fix** A node that a chain lists by an earlier boot treats the stream as abandoned: if no owner speaks for
about 2 s, it takes it over and lets it go. So does a member of a quorum of two once a third node answers. The
node reports a problem until then. A writer that is changing its quorum, or has one of two, now gives signs of
life even when idle.

**On the way** A first version renewed only while all members answered, to spare a paused writer. That would
have left the list of runs out of reach of `log give-up`, so the condition went.

**Cost** Each restart costs each stream without a writer one epoch, and the status is clean about 2 s later
than before. So is `halvard up` ready on one machine. An idle writer that is paused while a log node restarts
loses its stream, and opens it again.

**Test** `RestartTest` in `tests/log`.

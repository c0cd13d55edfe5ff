# After any restart, a bridge took 20 s to finish a backlog's last run

**Found by** The project's own case of a scan during a bridge's outage, run again by a model.

**How it showed** Fifty runs lay in a backlog, and nothing followed. After 15 s the last still had no events.
The release took 10 s.

**Cause** [The grace for an unseen outage](restart_in_outage_has_no_grace.md) was added to the wait for idle
partitions, though a running bridge that is held up lets the two overlap.

**Fix** They overlap after a restart too. After an outage that the bridge has seen, they still add up.

**Cost** Nothing.

**Test** The case itself, by hand. `Pacing` has the two waits.

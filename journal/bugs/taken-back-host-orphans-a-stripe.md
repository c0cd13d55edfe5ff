# Taking back a half-added host left a stripe with one copy

**Found by.** An independent test of the operator's procedures, by a model.

**How it showed.** A fourth host was added, and the reload reached one old host. The new host died and was taken out of the file.
A stripe of the run then lay on one host for good. When that host was replaced, `status` and `archive check` were clean, and the recount failed.

**Cause.** The number of stripes follows the number of log nodes, and everything relies on its never falling. Taking back a change that no majority
had made let it fall, though two hosts had been enough to save pieces of the new stripe.

**Fix.** A host never takes places with fewer log nodes than it has worked with. The surplus gets a successor outside the ring, as when any host
leaves, and the other hosts take that over. No other disk moves.

**Cost.** A new host in one host's file leaves an idle log node and archiver behind, even if it was a slip.

**If every host that had the change is lost,** the others never learnt of the stripe, and only a recount or an export showed that it
was missing. But each of the source's records counts the pieces of every stripe. The archivers of its first stripe now open any that
their plan lacks, and it is an ordinary loss, to restore or write off. They wait until its count has stood still for 3 s, since during
a reload other hosts may know a stripe a moment earlier. They release nothing of it.

**Tests.** `test_a_half_added_host_that_is_taken_back_leaves_its_log_node_and_stripes` and
`test_the_loss_of_all_hosts_that_knew_of_a_stripe_is_reported`.

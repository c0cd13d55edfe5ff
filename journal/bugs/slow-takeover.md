# With slow syncs under etcd, no takeover finished

Filed as `limits/slow-takeover`.

**Found by** The project's own notes, and then shown by an independent test of the limits, by a model.

**How it showed** With etcd's syncs delayed by 0.4 s, both ingests were restarted, and nothing was saved for 60 s.

**Cause** Every call to etcd was dropped after 1 s, and a source left a takeover after 2.5 s. Log nodes also
dropped a claim of their own after 2 s, and took a stream from a writer whose claim they saw before it did.

**Fix** One copy of a call to each member may outlast the call. If its answer is slow, later calls get twice
that time. The other limits [double](slow-log-stops-sources.md) when they run out. A writer gives signs of life
from its start.

**On the way** Doubling after every unanswered call was rejected: while etcd is cut off, the calls would pile up
on dead connections, and hold up the first ones afterwards.

**Cost** None while etcd is quick or away. A call gets at most 8 s, since etcd itself gives up sooner.

**Test** `EtcdStore.GivesASlowMemberTheTimeThatItNeeds`, and `SlowSyncs` in `tests/system`.

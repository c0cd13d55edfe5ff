# A source that turned to its standby just as etcd stopped never went back

**Found by.** A test that failed now and then, and an [independent check of changed tests](../weakened-tests-checked.md), by a model.

**How it showed.** Nothing of that source was saved until etcd returned, though its first ingest was well again and still wrote the stream.

**Cause.** An ingest answered a source's pings by the part that it played: the chosen one always, and a standby only if etcd answered. After the move, the one that needed etcd looked well, and the writer looked useless.

**Fix.** A ping names its source. An ingest answers it without etcd if and only if it writes that stream.

**Cost.** A writer that is stale without knowing it may draw a source once. It then finds out, and the source goes back. The library of f716f8f8 gives no name, so it waits as before.

**Test.** `Failover.ASourceThatLeavesJustAsEtcdStopsGoesBack` and `ASourceThatTurnsToAStaleWriterWithoutEtcdGoesBack`.

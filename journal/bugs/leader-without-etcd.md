# A leading root that was cut off from etcd left its runs unaudited

**Found by** Independent check of clients' requests against the promises, by a model, as a lead. It was then shown in
simulation, and not on real processes.

**How it showed** Frames went on and the run finished, but its audit stayed pending for as long as the cut lasted.

**Cause** A root needs etcd to take the catalogue back from another editor. The standby watched only frames, which
need none.

**Fix** While the catalogue is held up, the leader asks etcd, and tells the standby if it gets no answer. The standby
takes over if etcd answers it twice, 4 s apart. So losing etcd altogether changes no leader.

**Cost** One takeover, and one more field in the leader's word to the standby.

**Test** `ALeaderWithoutEtcd.GivesWayToARootThatCanCatalogueItsRuns`.

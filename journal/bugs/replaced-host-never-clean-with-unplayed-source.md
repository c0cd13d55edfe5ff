# A source that had never connected kept the status unclean after a host was replaced

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** Banks were added whose programs had not started. A host died and was replaced, and archivers said for good that recent entries might have only one copy.

**Cause.** An archiver asks where each stream ended at its start. For a stream that was never opened, that survey needed all three of the stream's first nodes, as they were when it began.

**Fix.** The survey follows the roster. And nothing is committed before etcd has the stream's quorum, so etcd's latest word that there is none stands in for one silent node. Every other survey of such a stream gains the same.

**Cost.** One read of etcd for each survey that a silent node holds up.

**Test.** `SurveyTest.AStreamThatWasNeverOpenedNeedsEtcdOrAllItsNodes`.

# The alert for a lost quorum counted all log nodes

Filed as `hosts/quorum-alert-stays-silent`.

**Found by** The project's own notes, and then shown by an independent test of changes of hosts, by a model.

**How it showed** Two of four hosts died with etcd's majority, so no stream could move. Nothing was saved, and
`HalvardLogQuorumLost` stayed silent.

**Cause** The rule asked whether any two log nodes answer.

**Fix** Each log node counts the streams that it follows whose quorum has fewer than two members left, and the
rule fires on that too.

**Cost** One more metric.

**Test** `SpareNodeTest.AStreamThatCannotMoveToTheSpareIsReportedWithoutAQuorum`.

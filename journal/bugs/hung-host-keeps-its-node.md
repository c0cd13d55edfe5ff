# The successor of a hung host was never used

**Found by** Independent test of the operator's tools, by a model.

**How it showed** All processes of one host were stopped, and it was replaced by the runbook. The root never turned to
the new host's node, and `status` blamed that host. With `stand_in = false` every frame stayed partial.

**Cause** A hung host's kernel keeps its connections open. The tree dials a child again only when the link closes, so
it kept the links that it had dialled by the old route.

**Fix** For every kind of link at once: a process looks at the cluster's file each second, and closes the links that it
dialled to a process which now has another host. Their users dial again, as after any close.

**Cost** One `stat` a second in each process.

**Test** `LinkTest.ClosesWhenItsPeerIsGivenAnotherHost`.

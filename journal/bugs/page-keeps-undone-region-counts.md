# After a restore, an open page kept the undone history's region counts

**Found by** Independent test of the clients and connectors, by a model.

**How it showed** Pulse IDs were used again after a restore, and the region's bank was late. The regions' CSV
gave the undone history's 60 counts for 29 partial windows.

**Cause** On `rewound` the page forgot its windows, but not the regions' counts, which it keeps by era and
pulse.

**Fix** The regions are counted afresh after each restore.

**Cost** Nothing.

**Test** "an open page follows a cluster that is restored from a copy", in `web/tests/changes.test.ts`.

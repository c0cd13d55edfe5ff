# No host could be drained while the first one's disk had failed

**Found by** Independent test of the operator's procedures, by a model.

**How it showed** The first host's disk gave errors, and its `halvard up` lived on. Draining it failed, as its
`client.toml` could not be read.

**Cause** Every order that changes places went to the first host with the most changes, and to no other.

**Fix** If that host fails or does not answer, the next two that are as up to date are tried. The check for a
removed instrument's archive passes over a disk that cannot be read.

**Cost** None. The order of hosts is fixed, so two drains at once still meet at one of them.

**Test** `test_an_order_goes_past_a_host_that_cannot_use_its_directory`.

# A gateway that had missed a change of banks gave old answers as confirmed

**Found by.** Independent test of the operator's tools, by a model. No release had the bug.

**How it showed.** `halvard up` had died on a gateway's host, and a bank was added. That gateway gave an old mask with `stale: false`, called a finished run planned, and never answered questions about runs.

**Cause.** It cannot read settings with a makeup that it does not know, and kept the old ones on the assumption that it would soon be replaced. It still told each waiting request that it had caught up.

**Fix.** While it has such settings, no request is confirmed. Each gets 503 with the cause, so clients move to another gateway.

**Rejected.** The gateway could end, as a root does. But it serves every instrument, and the others' answers are right.

**Test.** `test_a_gateway_that_has_missed_a_change_vouches_for_nothing`.

**Cost.** None.

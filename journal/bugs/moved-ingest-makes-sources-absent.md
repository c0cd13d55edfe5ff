# After hosts were added, a start said that every source was absent

**Found by** An independent test of the operator's tools, by a model.

**How it showed** Two hosts were added, and an ingest left the host of a gateway. Each `start_run` at that gateway then named all five sources as absent, though they sent and the run had no gap.

**Cause** The gateway looked for the ingests by the places that it had started with. It found no such process on its own host, and took that for certain death.

**Fix** It goes by the present file, as its other two surveys did already. No other long-lived process surveys by old places.

**Cost** One `stat` for each start.

**Test** `test_a_gateway_finds_the_sources_of_ingests_that_have_left_its_host`.

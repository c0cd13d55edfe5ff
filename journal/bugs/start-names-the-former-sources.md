# Just after a change of banks, a start names absent sources by the former banks

**Found by** An independent test of the fixes to changes of banks, by a model.

**How it showed** On five hosts, one bank was retired and another added. For up to 10 s, `start_run` named the retired source as absent, and not the new one. The runs' own gaps were right.

**Cause** A gateway looks for the sources of the makeup that it started with, and gateways are replaced in turn.

**Fix** Once the makeup has changed, the ingest's answer to a start names the run's sources, and the gateway looks for those. The ingest works them out from the log, since it may not have been replaced either.

**Not chosen** Taking the names from the host's present file would shorten that time, but not end it, and does nothing on a host whose `halvard up` is dead. The ingests' reports lag in the same way.

**Second fix** An ingest that had missed the change, had just taken timing over and had yet to read the settings named no sources. The gateway then went by its own. A start now waits for the settings there, and only there.

**Cost** One appended field in `CommandReply`. It is empty in the saved answers, which grow by a byte each.

**Test** `test_a_start_at_a_gateway_that_has_missed_a_change_names_the_new_source`, `ANewTimingWriter.NamesTheSourcesOfAStartThoughItHasMissedAChangeOfBanks` and `Joins.AStartNamesItsRunsSourcesBeforeTheIngestsAreReplaced`.

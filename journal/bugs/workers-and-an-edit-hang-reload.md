# A reload that added workers and moved a bank never ended

**Found by.** An independent test of upgrades and reloads, by a model.

**How it showed.** `reload --all` stood at its first host for good. The other hosts refused that one, and the status advised deleting its description.

**Cause.** The digest by which hosts know that they count the same instrument included the numbers of shares, from the time when those could not change. So the first host could not reach the ingests to order its edit, and the command waited for that.

**Fix.** The digest has the numbers of stripes instead, which are what a reload may not change. Processes with different shares already worked together, on one machine that restarts them in turn. Archives that were described before and after a change of workers now compare as equal too.

| rejected | why |
| --- | --- |
| Give the wait a limit | The hosts would still refuse each other during every such reload, and for as long as one is down. |
| Use the first description's shares | A host that joined after workers were added has a first description with the later shares. |

**Cost.** The digest has another value, so a source's library of an earlier release would have been refused if it used a host's own `client.toml`. Sources' links are therefore no longer compared by description, as those with a token never were.

**Test.** `test_workers_are_added_by_a_file_that_also_moves_a_bank`.

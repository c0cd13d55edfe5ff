# A host that returned with an old facility file deleted by a revoked rule

**Found by.** A model that played the operator on five hosts as namespaces, after reading the code.

**How it showed.** The last exporter's host was down while the rule of retention was taken out of the file and `reload --all` was run. Events
were sent, outside a run and in one. The host then started with the file that it had. Within 15 s it had deleted both, and the events outside
the run were in no file. The status said "Nothing is wrong." throughout.

**Cause.** An exporter took the rule from its own host's file alone. Hosts compare their places and descriptions, and the rule is in neither.
Healing makes this likely, since it gives a returning host work with nobody there.

| way | for | against |
| --- | --- | --- |
| Keep the rule in etcd | One copy. | A host reads its file at each start, so it must be known whether that file is older or newer, and nothing dates a file. etcd may be emptied. |
| Go by the rule of most hosts | One stale host stops nothing. | An operator who has revoked the rule on a few hosts so far still loses data. |
| Have archivers give their host's rule with their usage | No further links. | A table by role may have them on only two hosts, and the storage layer would carry a setting that is not its own. |
| **Most hosts confirm it, and none that answers differs** | It needs no order of files, and any doubt keeps the data. | One stale host stops all expiry of that instrument until its file is mended. The status names it. |

Only the last was built. `RuleWatch` runs even in an exporter with no rule, since a stale file without one would stop expiry in silence. It is
consulted when a step is chosen and again just before the order, as a file's check between them may take an hour.

**What stays.** A stale exporter's `quota_gb` and `export` still act. They delete nothing, and the status now names the difference. Other keys
of a stale file, such as `log_limit_gb` and `replace_after_s`, were at first not compared. The status now names those too.

**Cost.** One link from each exporter on duty to each host, with at most 50 small questions a second.

**Test.** `test_a_host_that_returns_with_a_revoked_rule_deletes_nothing`, which was seen to fail without the fix.

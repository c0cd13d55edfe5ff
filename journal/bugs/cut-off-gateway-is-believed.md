# A gateway that is cut off from the log was believed

**Found by** A trial with racks in network namespaces, by a model.

**How it showed** Clients still reached a gateway whose host had lost the others. `mask show`, `histogram list` and Python's
`state()` gave the settings from before an answered order. `run start --wait` never ended, and `source list` called connected
sources absent.

**Cause** Clients leave a gateway only when it fails or answers 503. `GET state` always answered 200, so that it could say why the
log is stuck. The wait asked with `stale=true`, and moved to the next gateway every 2 s. Its own request for the health outlasted a
first try and reset the choice, so that "next" was always the same one.

| option | verdict |
| --- | --- |
| `GET state` answers 503 like the rest | It breaks documented programs, which read `problems` in an outage. |
| Mend the wait's rotation | It keeps a second way of choosing gateways, which had misfired once already. |
| The state says whether it is stale, and `stale=false` asks for 503 | Chosen. The one rule for changing gateway then does the work. |

The wait now asks for a confirmed run, as Python's always did. That deleted its rotation, and its check of whether the gateway had heard of the run.
Python's `state()` and `connect` try for a confirmed answer for 3 s, and then take an old one, so both still work while the log is down.

**Cost** `connect` takes one round trip to the log, or 3 s without a log.

**Test** `test_commands_pass_over_a_gateway_that_has_lost_the_other_hosts`, which fails with 14da856.

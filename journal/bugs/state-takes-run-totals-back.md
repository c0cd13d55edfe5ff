# A gateway that woke gave run totals that had gone backward

**Found by** an independent check of clients' records against the promises, by a model, from reading the code and then on a real cluster.

**How it showed.** One gateway was paused for 4 s during a run. The other gave 7,128,000 counts, and the first then 1,368,000, with `stale` and `behind` both false, in 16 of 16 tries.

**Cause.** The state waited until the gateway had the newest frame's summary. But its run comes from the query engine, which adds up the bins later and on another thread.
`behind` did not help, since it counts from when a summary arrived here, and after a pause they all arrive at once. The overview and a WebSocket's first state waited for nothing.
That first state could also be a copy from half a second before.

**Fix.** The engine's status says which frame its run includes. The state, the overview and a WebSocket's first state wait until that is the frame that the log has confirmed as the newest.
If that takes over a second, they say `stale`, or give 503 under `stale=false`.

We considered answering `behind` in place of `stale` when only the engine is late. No client but the page reads `behind`, so a script's totals would still have fallen.

**Cost.** The overview and a new viewer's first state now take one round trip to the log. While the log is down they take 0.4 s. Frames do not wait for the first state.

**Tests.** `WakingGatewayTest.*` and `LiveStateTest.ANewViewersFirstStateIsStaleIfTheLogCannotConfirmIt`.
The made-up log of `ServerTest` kept only one survey for each stream, so a viewer's survey pushed out the gateway's own. It now keeps all.

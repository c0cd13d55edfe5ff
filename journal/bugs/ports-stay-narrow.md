# Some simulated seeds healed late after narrow ports (partly fixed)

**Found by** Long runs of the narrow storms, and of `AfterTheNodesPortsWereFull` with other seeds.

**How it showed** About one narrow storm in 700 healed in 5.0 to 6.9 s. The other test took 6 to 25 s, against its limit of 20.

**Cause** [The overload](overload-feeds-itself.md) fed itself. And in the simulator, bytes that are on a wire keep the time that
the old rate gave them, so a port stays booked for seconds after it is widened.

**Failed attempt** `World::set_bandwidth` was changed to time those bytes afresh, and the test's script was shortened. An independent check
judged that weaker. So the simulator, the storms and the test are again as in 8c0f843, with six seeds in place of three.

**Fix** That of the overload. With the harsher ports, 24 seeds of the test heal in 7.1 to 14.5 s. With `set_bandwidth_at_once` they
take 1.8 to 3.3 s, so the rest is the booked ports. The test was not run again with a large cluster's archivers.

**Still open: the storms.** With the harsher ports, 1 of 4,000 narrow storms was late before the fixes for a large cluster, at 5.0 s, and 4 of 3,600
after them, at 5.1 to 6.5 s. It was 15 of 24,960, so it is not gone. Those counts cannot tell whether the later fixes made it worse. The first seed heals in time
if the ports are widened at once; the other four were not looked into. Any change to the messages draws another storm from a seed, so no test pins one.

**Still open: the test's own tail.** One more byte in each record, for sensors' doubts, made its seed 9 take 25 s. Records without doubts no longer carry that byte, and the six seeds pass again.
That mends nothing: of 60 seeds one still takes 21 s, against a median of 12. The cause of the slow ones was not traced.

**Test** Both tests of `AfterTheNodesPortsWereFull`, and `World.ANewRateHoldsForWhatIsAlreadyOnTheWire`.

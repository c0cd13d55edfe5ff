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

**The test's own tail.** About one seed in 60 missed its 20 s, so one more byte in a record could fail it. A model traced the slow seeds' bytes by kind of message, and found three causes.

1. [A merger could stop for good](merger-stops-at-an-idle-window.md).
2. [The standby root kept subscribing anew](standby-reads-a-backlog-again-and-again.md).
3. Each new reader was sent up to 3 MiB of its backlog at once, which is 7 s of such a port. A stand-in is often dropped or moved on within a second, and what it was sent made its
   node's own shares late, so that those got stand-ins too. Now a reader that seeks an old pulse starts with a 64th of the usual batches and credit, and each credit doubles them.

| 100 seeds | median | the slowest four |
| --- | --- | --- |
| With the first two mended | 10.6 s | 18.4, 18.9, 19.5 and 26.8 s |
| With all three | 9.0 s | 13.7, 13.9, 15.8 and 17.7 s |

In the slowest, a port stays booked for the first 9 s, and stand-ins still come and go after that. So a rarer seed may yet miss the limit.
None of 1,200 narrow storms was late afterwards, which is too few to show a gain there.
The third fix costs such a reader up to six more round trips. The large cluster of [the overload](overload-feeds-itself.md#on-a-large-cluster-partly-fixed) is not mended by any of them: neither of its seeds is live after 25 s.

**Test** The tests of `AfterTheNodesPortsWereFull`, `ReaderTest.IsSentABacklogOnlyAsItTakesIt` and `World.ANewRateHoldsForWhatIsAlreadyOnTheWire`.

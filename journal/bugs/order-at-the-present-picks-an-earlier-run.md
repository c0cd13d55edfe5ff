# Beside the bridge, an order at the present chose its run by the declared pulses

**Found by** An independent test of the Kafka bridge, by a model.

**How it showed** In three ways, with no fault.

- Runs 2 and 3 were queued, and two stops came within `disorder_ms`. Run 2 was cancelled, and run 3 got its 131 pulses.
- A pause just after run 1 had reached its preset was confirmed for run 1, and then dropped. Run 2 counted 248 pulses after it.
- After the upgrade from f716f8f8, a run that was started before the new bridge got 120 pulses from before the upgrade.

**Cause** A run leaves the queue, or reaches its preset, only when timing declares those pulses, and the bridge does that late. As for the upgrade, the old bridge had never said that it declares late.

**Fix** A stop gives a queued run its pulses from the end of the run before it, if that has passed. No run that is queued behind a stopped or cancelled one begins before that order.
If a preset may have made way for another run, a stop, pause or resumption waits until the present is declared, as a change of settings does. If a stall outlasts that wait, the pause passes to the next run when the preset is reached.
A timing source that has left with a bridge's cursor counts as a bridge that is away.

**Not chosen** Working a preset's end out in advance fails for charge, which only the pulses tell. Refusing the pause in a stall would refuse it whenever the beam is off.

**What stayed** In such a stall, a stop [ended only the run that its answer named](stop-in-a-stall-misses-the-next-run.md). A start beside a bridge of f716f8f8 that had not signed off [began where timing stood](start-beside-an-earlier-bridge.md). Both are mended.

**Cost** Those orders take `disorder_ms` longer, or 5 s in a silence. A planned pause has one more field.

**Test** `LateTimingPastAPreset.*`, and in `LateTiming`: `AQueuedRunWhoseTurnHasComeKeepsItsPulsesWhenItIsStopped`, `NoRunGetsThePulsesOfAQueuedOneThatIsStoppedWithNoAnswer` and `AStartWaitsForTheSuccessorOfAnEarlierReleasesBridge`.

## What an independent test of this fix found, by a model

- **A preset of counts still dropped a confirmed pause,** and the queued run counted 244 pulses after it. That stop comes from the root as an order, and only the timeline's own presets passed pauses on. Both now share that code.
  A pause is copied and no longer moved, since it may lie before such a stop. `APausePassesOnThoughOnlyFramesShowThatItsRunHasEnoughCounts` fails without the fix.
- **In a stall of all producers, `run stop --run 2` emptied run 2** if run 1 had reached its preset meanwhile. Run 1 has no end until its pulses are declared, so run 2 was cancelled as not begun, and its pulses were in no run.
  Such a run now has an end before it has a beginning, and is cancelled only if its turn has not come by then. `ARunThatIsStoppedByNameInAStallKeepsItsPulses` fails without the fix.

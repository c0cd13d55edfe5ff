# Sensors that 8c0f843 removed or moved stayed in force after the upgrade

**Found by.** Independent test of recent changes to edits and sensors, by a model.

**How it showed.** New frames listed their last readings, with nothing to end them.

**Cause.** Only changes of description after the upgrade were recorded as ends of sensors.

**Fix.** Before its first frame, a root ends each sensor that the description lacks and that has no recorded end.

That left a sensor whose unit 8c0f843 changed, or that it removed and added again, of which the frame state tells nothing. So the first
root also searches the timing stream for each change of description, back to the oldest reading in force, and records what it did to sensors.
Ending every edited sensor instead would have dropped readings that are right.

**What is left.** If 8c0f843 made the change while timing stood, a reading from earlier in that same standstill counts as after it.

**Cost.** After the upgrade of an edited instrument, the first frame waits for that search, for 5 s at most.

**Test.** `AFrame.ListsNoReadingOfASensorWhoseEndAReleaseDidNotRecord` and `ASensorsHistory.EndsTheReadingsThatAReleaseLeftInForce`.

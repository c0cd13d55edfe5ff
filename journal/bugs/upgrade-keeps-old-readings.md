# Sensors that 8c0f843 removed or moved stayed in force after the upgrade

**Found by.** Independent test of recent changes to edits and sensors, by a model.

**How it showed.** New frames listed their last readings, with nothing to end them.

**Cause.** Only changes of description after the upgrade were recorded as ends of sensors.

**Fix.** Before its first frame, a root ends each sensor that the description lacks and that has no recorded end.

That left a sensor whose unit 8c0f843 changed, or that it removed and added again, of which the frame state tells nothing. So the first
root also searches the timing stream for each change of description, back to the oldest reading in force, and records what it did to sensors.
Ending every edited sensor instead would have dropped readings that are right.

If 8c0f843 made the change while timing stood, a reading from earlier in that standstill has a pulse after it. So the root also looks up
when each edited sensor's last reading was saved, and ends it if that was before the order.

**What is open.** That reaches only readings which a frame had before the upgrade. If the standstill lasts through the upgrade, the reading
is still in its source's stream, and stays in force in the new unit until the sensor's next. The same holds if another change was planned at the time.
Having the stream's reader date the order was weighed, and not built: it starts at its first window, which may be after the order.

**Cost.** After the upgrade of an edited instrument, the first frame waits for that search, for 5 s at most.

**Test.** `AFrame.ListsNoReadingOfASensorWhoseEndAReleaseDidNotRecord` and `ASensorsHistory.EndsTheReadingsThatAReleaseLeftInForce`.
What is open: `OpenBugEndsAReadingFromBeforeAReleasesEditInAStandstillThatSpansTheUpgrade`.

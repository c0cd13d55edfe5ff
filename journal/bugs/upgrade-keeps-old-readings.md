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

That reached only readings which a frame had before the upgrade, and only if nothing else was planned and timing stood between two windows. So the end of a sensor
now carries the time of its order, and a reading that was saved before that is never in force, whenever its source's stream is read. The root dates the edits that no window has had yet
as it reads the timing stream, and the search dates the earlier ones. An edit counts as planned only if a change of description was due at its pulse.

**Weighed and dropped.** Having the sensors' reader date the order: it starts at its first window, which may be after the order.

**Cost.** After the upgrade of an edited instrument, the first frame waits for that search, for 5 s at most. A sensor's change has one more field.
If 8c0f843 published its last window just before a planned edit, a reading that was sent ahead for after that edit is listed, but is not in force.

**Test.** `AFrame.ListsNoReadingOfASensorWhoseEndAReleaseDidNotRecord`, `ASensorsHistory.EndsTheReadingsThatAReleaseLeftInForce`, and
`test_no_reading_from_before_a_releases_new_unit_is_in_force`, on data that 8c0f843 wrote.

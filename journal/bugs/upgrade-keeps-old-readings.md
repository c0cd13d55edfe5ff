# Sensors that 8c0f843 removed or moved stayed in force after the upgrade

**Found by.** Independent test of recent changes to edits and sensors, by a model.

**How it showed.** New frames listed their last readings, with nothing to end them.

**Cause.** Only changes of description after the upgrade were recorded as ends of sensors.

**Fix.** Before its first frame, a root ends each sensor that the description lacks and that has no recorded end.

**Cost.** The frame state does not tell when 8c0f843 changed a unit, or removed a sensor and added it again. Such a
sensor's last reading stays in force until its next.

**Test.** `AFrame.ListsNoReadingOfASensorWhoseEndAReleaseDidNotRecord`.

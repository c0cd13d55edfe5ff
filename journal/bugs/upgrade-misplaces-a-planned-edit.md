# An upgrade dated a planned edit too late, and dropped a right reading

**Found by** Independent test of recent fixes, by a model.

**How it showed** Under 8c0f843 a new unit was planned for pulse 660, and timing closed 648 to 719 at once. After the upgrade, the reading of pulse 700 was no longer in force.

**Cause** The search for that release's edits took the end of the timing entry for the edit's pulse.

**Fix** A planned edit has the pulse that it was planned for.

**Cost** None. Several edits that fell due in one such entry all get the last one's pulse, so a reading between them may still be left out of `in_force` until the sensor's next.

**Test** `ASensorsHistory.HasAPlannedEditAtItsOwnPulseThoughItsEntryClosesMore`.

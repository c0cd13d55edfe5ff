# An upgrade dated a planned edit too late, and dropped a right reading

**Found by** Independent test of recent fixes, by a model.

**How it showed** Under 8c0f843 a new unit was planned for pulse 660, and timing closed 648 to 719 at once. After the upgrade, the reading of pulse 700 was no longer in force.

**Cause** The search for that release's edits took the end of the timing entry for the edit's pulse.

**Fix** A planned edit has the pulse that it was planned for.

**Wrong guess** We first thought that several edits could fall due in one entry, and took the last one's pulse, which still dropped a reading between two edits.
But that release ends an entry where the next change is due. So an entry's edit is the first of those that were planned.

**Cost** None.

**Test** `ASensorsHistory.HasAPlannedEditAtItsOwnPulseThoughItsEntryClosesMore`.

# Jitter made the bridge forget open pulses

Filed as `connectors/jitter_forgets_pulses`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** Pulse times jittered by a quarter of a period, and a partition was held up for 20 s. 500 of
its events were left out as having no pulse.

**Cause.** Each pulse that is an eighth of a period off takes an anchor, and only 256 were kept.

**Fix.** No anchor of an open pulse is forgotten. Kept as they were, 4,096 would fill the cursor, so the older
ones are rounded to a 32nd of a period and take two bytes each.

**Cost.** Cursor format 3, and up to about 8 kB more in it.

**Test.** `Assembler.RemembersEveryOpenPulseHoweverTheirTimesJitter`.

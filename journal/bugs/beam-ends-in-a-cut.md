# If timing signed off while a sensor was cut off, the cut's readings went to the pulse after the last

**Found by** Independent test of the fixes to the core, by a model.

**How it showed** 55 readings of 6 s of beam were up to 352 pulses late, in the next run.

**Cause** After the cut the source heard that timing was idle, and held its readings until that was confirmed.
Meanwhile it closed all the pulses that timing had, over those readings.

**Fix** It sends no watermark of its own while readings wait for that confirmation.

**Cost** The last window before timing signs off may wait a round trip longer for a busy sensor.

**Test** `Stamps.HoldThoughTimingSignsOffInAnOutage`.

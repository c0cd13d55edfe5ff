# One sensor's fast clock stopped the Kafka bridge for good

Filed as `connectors/fast_clock_wedges_bridge`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** After one reading an hour ahead, and about 30,000 al00s of other sensors, the bridge exited
with "a cursor holds at most 65536 bytes". So did every restart.

**Cause.** The future reading is held, so a new bridge reads its partition again from there. The cursor listed
the offset of every later alarm that had taken effect, so that none would do so twice.

**Fix.** One time, and one offset for each partition, now stand for all those alarms. Messages that were
dropped for wild times are still listed. If that list passes a thousand stretches, the future messages that it
is kept for are dropped and reported too.

Listing the held messages instead was rejected: a fast sensor that goes on sending makes that list as long. A
cursor that 8c0f843 left nearly full is not saved again until its step is finished and its list is gone.

**Cost.** Cursor format 3.

**Test.** `Readings.FromAFastClockDoNotMakeTheCursorGrow` and
`Readings.ThatAreHeldGiveWayBeforeTheCursorIsFull`.

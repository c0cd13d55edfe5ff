# An order after a long beam trip acted a whole trip too early

**Found by.** An independent test of the Kafka bridge, by a model.

**How it showed.** The bridge was away over a trip of 63 s, while a sensor went on sending. A start in the new bridge's first 10 s got 22 s of beam from before its order.

**Cause.** The bridge foresaw the IDs of held pulses, and took a gap of over a minute for a leap of one ID. But that gap is filled with empty pulses on the way to each reading.

**Fix.** It gives no answer while such a gap waits to be numbered. A start is then queued, and begins at the true present.

**What is open.** A stop or pause that has no answer in 5 s acts where the bridge stands, which is before the trip. The finder's script still shows that: the run lacks the beam since the trip. Foreseeing the filling was ruled out by reading. Whether a reading makes empty pulses depends on how long each partition has been silent at the step that passes it.

**Cost.** Such a start takes 5 s to be answered, and begins up to 10 s after the bridge does.

**Test.** `ThePresent.IsNotForeseenBehindATripThatReadingsMayFill`. `ThePresent.OpenBugIsToldAtOnceBehindATripThatReadingsMayFill` is expected to fail.

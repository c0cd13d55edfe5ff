# With 1,000 shares a source, a run of 4 s did not finish

Filed as `limits/many-shares`.

**Found by** Independent test of limits and overload, by a model.

**How it showed** A minute after its last pulse the run was unfinished, and the node still spun with no input.

**Cause** Three things made more work of being behind. Each answer of a full worker walked every waiting job. A job
whose home was merely full went to a sibling, and then to the home as well, or else left it a gap to replay. And once
a window's hold was over, each share's delta went to the roots alone, at a cost that grew with the shares.

**Fix** Jobs wait in a queue for each home, and go to a sibling only if the home is late or away. Late deltas are
gathered for 10 ms more, unless they complete their window. A frontier counts its shares by pulse.

**Cost** A late share's delta may wait 10 ms longer, while its window lacks another.

**Test** `ManyShares.EachIsFoldedOnceByItsOwnWorker` and `ManyShares.ThoseThatAreLateStillTravelTogether`.

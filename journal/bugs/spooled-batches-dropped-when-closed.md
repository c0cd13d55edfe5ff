# Batches that were told "spooled" were never sent, if the cluster had ended their life

**Found by.** The project's simulated storm of sources, once it had `source close` among its faults.

**How it showed.** An operator closed a readout. Its unsettled batches were told `spooled`, and the next life passed
over them. It came in with the note that lets an empty spool outlast a life without it, after 8c0f843.

**Cause.** A failing life first gives up its batches. The spool struck them off its list of unsettled ones, found the
list empty, and noted that it was drained.

**Fix.** They stay on the list. After a restart of timing that would get nearly every spool refused, for a few batches
that were on their way. So if nothing is on disk then, they are refused, as without a spool.

**Cost.** None.

**Test.** `Spooling.WhatItKeptWhenAnOperatorClosedItIsSentByTheNextLife` and the next, in
`tests/source/spooling_test.cpp`, and `AStormOfLives`.

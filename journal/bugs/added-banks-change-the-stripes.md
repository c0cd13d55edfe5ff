# Adding two banks made hosts refuse each other

**Found by** An independent test of cut links, by a model.

**How it showed** Two banks were added to two while one of three hosts was down. It never learnt the change: its processes "refuse each other", its gateway gave 503, and the log stayed on two nodes. One added bank did no harm.

**Cause** A bank's stripes go by its part of the first makeup's shares. But that makeup is padded with each later source, and those have one share each. So the sum grew from 4 to 6, the old banks' stripes fell from 2 to 1,
and with them changed the digest by which hosts know that they count alike. The tests added too few banks for the rounding to tip.

**Fix** Only the sources that the first makeup really has count.

**Cost** None for released data, which has no makeups. A cluster that has added banks since gets its first digest back, so all its hosts must change programs in one stop.

**Test** `Makeup.KeepsTheStripesOfTheFirstSourcesHoweverManyAreAdded`.

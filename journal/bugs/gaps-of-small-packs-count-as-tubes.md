# The gaps between small packs of tubes count as their area

**Found by.** A model that tried 60 random banks against their true solid angles, after [the rule for pixels' sizes](../sizes-of-pixels.md) had been replaced. Four were over 10% off, where 0.4.0 has twenty.

**How it shows.** With `incident`, the whole bank's solid angle is too large, with no note. 0.4.0 has these banks right as a whole, though their single pixels are up to 23% off.

| bank | used over true |
| --- | --- |
| Staggered packs of four 8 mm tubes, with gaps of 30 mm and of 10 mm | 1.94 and 1.31 |
| Pairs of 25 mm tubes with gaps of 30 mm, on a cylinder of 0.5 m | 1.57 |
| Pairs of 12.7 mm tubes with gaps of 3 mm, on a cylinder of 1 m, and places rounded to 1 mm | 1.11 |

**Cause.** The places are evenly spaced only from pack to pack, so the stride that is found spans the gap. A rule for pairs in one plane mends just that case.

**Not tried.** Take the median sideways step to the next tube wherever the pitch of a longer stride is over 1.1 times it. That would be one more rule in a file that has many. Centres alone cannot tell a gap from a wide tube,
so the lasting cure is probably to let a description state its pixels' sizes, and to guess only where the tubes are evenly spaced.

**Test.** `SolidAngles.OpenBugLeaveOutTheGapsBetweenStaggeredPacksOfFour` is expected to fail.

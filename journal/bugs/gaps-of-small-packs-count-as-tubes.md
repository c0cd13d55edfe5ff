# The gaps between small packs of tubes counted as their area

**Found by.** A model that tried 60 random banks against their true solid angles, after [the rule for pixels' sizes](../sizes-of-pixels.md) had been replaced. Four were over 10% off, where 0.4.0 has twenty.

**How it showed.** With `incident`, the whole bank's solid angle is too large, with no note. 0.4.0 has these banks right as a whole, though their single pixels are up to 23% off.

| bank | used over true |
| --- | --- |
| Staggered packs of four 8 mm tubes, with gaps of 30 mm and of 10 mm | 1.94 and 1.31 |
| Pairs of 25 mm tubes with gaps of 30 mm, on a cylinder of 0.5 m | 1.57 |
| Pairs of 12.7 mm tubes with gaps of 3 mm, on a cylinder of 1 m, and places rounded to 1 mm | 1.11 |

**Cause.** The places are evenly spaced only from pack to pack, so the stride that is found spans the gap. A rule for pairs in one plane mends just that case.

**Fix.** A side is now checked against a second measure, which cannot span a gap: the step to the nearest tube of the pixel's own layer, shared among the tubes that stand along it. That holds only if those stand at equal
shares of the step. It replaces the stride's pitch wherever the pitch is larger by more than the places' roughness, and at any pixel that has no even stretch. The rule for pairs in one plane is gone.

Where the layers stand unequally, as in staggered pairs, or a tube is alone, centres cannot tell a gap from a wide tube. The curve is then refused, and the refusal names the bank's new key `pixel_size`.
With that key only the surface's direction comes from the places. It is a part of its own, `size/BANK`, so that stating it keeps the calibration, and a reduction can give it to a past run. It needs format level 4.

| 400 random banks, in packs of 2 to 7 | some pixel over 5% off | refused |
| --- | --- | --- |
| Before | 140, by up to 4.5 times | 7 |
| Now | 0 | Under 60, all staggered, and nearly all pairs |
| With `pixel_size` | 0 | 0 |

Of what was refused before, two pairs with a gap between them are now right, as they were in 0.4.0. A lone tube beyond a gap needs the key: 0.4.0 gave it the gap as its width. Rings of 8 sectors were 10% off in 0.4.0, by reckoning, and stay refused without it.

**Options that lost.** The median sideways step to the next tube was only reasoned about: on a cylinder the direction is known only to some degrees, which mixes the layers' depth into that step, by up to 16%. Requiring the key of every table would refuse descriptions that are right today.

**Wrong guesses.** I first laid the pack's width along the direction of the long stride. That is off centre at a bank's ends, and left pairs on a cylinder 3% off and staggered fives 5%. The step within the pack has the right direction too.
I also took a layout whose sizes were open for a wrong layout. With a forgotten `id_order`, one bank then fell back on the stated lines, which by chance looked even, and was 8% off.

**Tests.** `SolidAngles.OfPacksOfAnySizeAreRightOrUnknownAndRightOnceStated` and the four before it, and the last two of `test_curve_geometry.py`.

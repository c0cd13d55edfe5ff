# The sizes of pixels

**Problem.** A description gives only pixels' centres, and `incident` needs their solid angles. The rule was the shorter of the two steps to the neighbours, in each direction of the bank's picture. It failed twice, with no note:

- With every other tube 8 mm further back, both steps are equally long but lean opposite ways, so the last bit chose. Strips of 16 tubes had 0.82 to 1.17 times the right intensity.
- With `id_order` forgotten, both directions of the picture run along one tube, and span no area. That was refused. But if the tubes leant by 1° and their places were rounded to 0.1 mm, the rounding spanned some, and the curve was 78 times too high.

## Options

| option | why not |
| --- | --- |
| Keys for a pixel's width, height and axis | It is what NeXus has, but every existing description would be refused until somebody measured its tubes. |
| Central differences | Right for staggered tubes, but it gives the gap between two packs to their outer tubes. |
| Voronoi cells as the sample sees them | Needs no order, but also hands out gaps, and parallax makes staggered tubes alternate in size. |
| Nearest neighbours in space | A pixel of 1 mm by 25 mm has 50 nearer ones in its own tube than in the next. |
| **The pitch of the even stretch around the pixel** | Chosen. |

The first four were only reasoned about. For each direction, `SolidAngles` finds from 509 sampled pixels at what stride in the list the places are evenly spaced, how many layers share such a step, and how rough the places are.
A pixel's side is then the mean of up to 16 even steps around it, which ends at a gap and evens out rounding. Where the list of ids plainly has lines of another length than the bank states, those are used, since `id_order` cannot be corrected once a bank has data.
Places with no even stretch, or whose two directions are nearly one, are refused. Arcs and panels have no such troubles, and take one step as before. The generator had a copy of the old rule, and now uses this one.

On 1,500 random packs, with stagger, gaps, lean, curvature, four ways of numbering and a forgotten order, every pixel is within 1%, or 2.5% with places rounded to 0.1 mm.

## Wrong guesses

- I took the roughness as the median difference of neighbouring steps. In staggered packs of eight, half of those are beside a gap, so gaps passed for noise: up to 5.5% off in 18 of the 1,500. It is the 40th percentile now.
- A steady bend also passed for noise, and a ring's ends were 2% off. A third difference tells them apart.
- Lines found in the list were first taken whenever they gave any area. Ids that run across four front tubes and then four back ones gave lines of four, and twice the area.
- To mend that I took whichever layout gave smaller pixels, reasoning that wrong lines pass over neighbours. But wrong lines also invent layers, and 61 packs came out too small, by up to half. Found lines must now lie side by side.

## What it does not know

Pixels are taken to tile a surface. Staggered tubes share their bank's width equally, though a real front tube shades the one behind, and a tube is taken for a flat strip. Both are a pixel's efficiency, which a reference corrects.

**Tests.** `solid_angles_test.cpp`.

## What an independent test found

A model that had not seen the code tried 30 banks. Three kinds were worse than under the old rule, and one no better.

| bank | was | cause | is |
| --- | --- | --- | --- |
| Tubes calibrated one by one, each slid 4 mm or stretched 2% | Refused | Steps across the tubes were judged with their part along them, which spans no area. | 1.000 |
| Pairs of tubes in one plane, with gaps | 2.18 | They passed for two layers. | 1.000 |
| Rings of 24 sectors | 0.955 | A chord over several steps cuts the bend. | 0.988 |
| Places rounded to 1 mm, with a pitch of 4.1 mm | 0.964 over the bank | Most steps are exactly 4 mm, so each of 5 passed for a gap. The table's decimals now set the least tolerance. | 0.998 |

Still refused then: three or four tubes with a gap among them, a lone tube beyond a gap, rings of 8 sectors, and depths that scatter by 40% of a pixel. Where stretches of two pixel sizes meet, the pixel between takes one size or the other.

A second test found that [small packs were given their gaps](bugs/gaps-of-small-packs-count-as-tubes.md), which brought the optional key `pixel_size`.

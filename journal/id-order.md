# Banks whose ids run along upright tubes

A bank listed its ids row after row. Once drafts showed detectors as seen from the sample, one numbered along
its tubes had a range for each pixel, and every step from ids to pixels became a search or a table.

## Options

- **Keep the bins row after row, and look ids up faster.** The fold already did that: with many ranges it uses
  a table. That is the "before" below. Events sorted by id then hit bins a whole row apart, and lose the fold's
  path for one range. Masks, regions and the page's description would also still have had a piece for each pixel.
- **Keep the bins in order of id, and turn the bank only where it is shown.** The fold, the recount and the
  replay do not change at all. Places, pictures, shapes, exports and the two clients do. We chose this.

It has a second gain. `groups_per_bank` cuts by position, so groups are whole tubes, which share a scattering
angle, instead of slices across all of them.

Tubes are often wired in pairs, so that every other one runs down. Those had a range for half their pixels, so
`alternating` is a part of the order. A draft tries all 16 orders and takes the one with the fewest ranges.
Any other numbering still lists its ids, at the old speed.

## Figures

`tests/nexus/id_order_bench.py`, before and after 3f4411a: 1024 x 1024 pixels and 10 M events. The fold is on one
core, with a delta for each source. Replay and recount are whole commands, start included, as medians of five.
The machine had a load of 20 to 45 on 32 cores, and the ranges are over all runs. Rates are M events/s.

| layout | runs | draft | fold | replay | recount |
| --- | --- | --- | --- | --- | --- |
| rows, before | 1 | 614 bytes | 140 to 210 | 40 | 14 |
| tubes, before | 1 | 8.9 MB | 54 to 55 | 8 | 6 |
| rows, after | 3 | 614 bytes | 158 to 283 | 39 to 58 | 15 to 34 |
| tubes, after | 3 | 641 bytes | 168 to 281 | 30 to 44 | 14 to 21 |
| alternating tubes, after | 1 | 660 bytes | 179 to 257 | 39 | 17 |

The same code now handles each event in all three layouts. The ranges overlap, but the load was too uneven to
rule out a small difference.

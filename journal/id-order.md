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

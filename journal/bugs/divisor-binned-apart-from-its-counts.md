# A divisor was binned by other code than its counts

The acceptance used the fold's kernels for its values, and [curves.md](../curves.md) concluded that the two could not differ. But it drove them by its own code, and placed the values by its own formula.

| seen | cause | fix |
| --- | --- | --- |
| With `incident`, a map in h and k was up to 17 times off, or NaN. | The kernels keep ki − kf for a block's next axis. The fold cleared that for each block, and the acceptance never did. | `EventColumns::begin` starts a block for both. |
| Cells beside Qx = 0 had 40 and 0.025 times the right value. | Counts go by the edges. The acceptance went by (value − low) × density, which rounds the other way. | `AxisKernel::place_of` and `step_of` share one search of the edges. |

Two of the same kind were found by reading. A value that only rounding moves across an edge now counts as a point, where it would have gone wholly to the lower cell. And a wide bin of the monitor had at most 32 even steps, and now has steps of 2%.

The tests had tried `incident` only on Q, Qx, Qy, 2θ, d and wavelength. `even_scatterer_test.cpp` folds events as a worker does, on random geometries, and compares every cell of all 136 elastic axes and pairs with its divisor. It takes 2 s.

## A curve that took too long

33 angles of 524,288 pixels got a 503 after 60 s, which blamed the log. Only each angle's own size had a limit, which counted bins and not steps. And the notes asked for every acceptance a second time, after the cache had dropped it.
Now the whole curve's size is added up before any work, and each acceptance is asked for once.

My first limit was 500 million steps, to leave a busy gateway slack. That refused one run of a million pixels with 500 bins, which had taken 11 s. It is 1,500 million now, about 35 s at that pace.
A gateway that is much slower can still run out of time, but it keeps what it worked out: with a load of 140 on 32 cores, Python got a curve of 980 million steps after 117 s.

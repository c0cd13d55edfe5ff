# One I(Q) held up every other curve and CSV file

**Found by.** Independent test of the gateway's guards, by a model.

**How it showed.** A watcher asked for I(Q) of a million pixels and 1,000 wavelengths at five widths. Another's small curve, and a CSV file, each took 50 s.

**Cause.** All of an instrument's curves and CSV files shared one thread, and the solid angles of one such view take up to 10⁹ steps.

**Fix.** Curves with `incident` have a thread of their own. The others now took 10 ms.

**Rejected.** Stopping the work when its client leaves. Clients move on after half a second of silence and come back with twice the patience, so a ten-second curve would be begun and dropped six times. Today the first try fills the cache for the next.

**Test.** `test_curves_that_need_solid_angles_hold_up_no_other_kind`.

**Cost.** One more thread for an instrument that has such curves.

**Left.** Curves with `incident` still wait for each other. Work that has not begun is dropped when its client leaves.

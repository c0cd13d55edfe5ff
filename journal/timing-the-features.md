# Timing the features as users meet them

Each was tried on `examples/diffractometer.toml`, with its data in memory, on 32 cores with a load of about 60 from other work. The small input is a run of 0.2 M events and a map of 61 by 500.
The large one is 30 M events and a map of 976 by 2,000. Times are in ms: the median and the worst of three for Python and the command line, and one try for the page.

| feature | Python, small | large | command line, small | large | page, small | large |
| --- | --- | --- | --- | --- | --- | --- |
| An unwrapped pattern (on the page, a whole first load) | 5 (38) | 10 (44) | 25 (26) | 31 (45) | 750 | 601 |
| A map | 1 (2) | 64 (166) | 37 (47) | 2,593 (3,697) | | |
| A sensor's slices, normalised | 7 (7) | 3 (23) | 90 (93) | 64 (72) | | |
| A reduced curve | 9 (10) | 4 (22) | 26 (29) | 29 (68) | 325 | 174 |
| A reduced map | 13 (16) | 1,811 (2,228) | 112 (131) | 5,132 (5,289) | | |
| Reducing again | 100 (135) | 125 (145) | 118 (120) | 144 (158) | 1,073 | 902 |
| The same under another band | 98 (99) | 121 (133) | 97 (121) | 150 (152) | | |

The script could not tell when the page had drawn another map or slices, so those have no figure. Following a motor was not timed.

**Mended.** The page took nine times as long as Python to show any reduction, because its list of runs asked once a second. It now asks ten times a second for 3 s after an order. That was not timed again.

**Left.** A map of 2 M bins takes seconds as CSV or as a reduced curve, and 64 ms as counts. A reduction of any size takes 0.1 s.

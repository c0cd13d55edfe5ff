# The page subtracted the wrong runs, and left things out of links and files

An independent test of the page in Chromium, by a model, saw these. The last three were read in the code.

| what showed | cause and fix |
| --- | --- |
| With two other runs, **Subtract** took both, pooled. | It sent the whole list. It takes the first, as the manual says, and names it. |
| **Raw** showed rates while subtracting, and the unit changed from a bin to its width. | Raw counts of unlike exposures have no useful difference, so the two controls now exclude each other. The difference is shown for each bin, like the spectrum. |
| A link lost the cut's direction, a curve's zoom, and the scan with its normalisation. | They were held in components. Every plot's zoom is now in the address, by its panel and axis. Writing the newest scan's name as the chosen one would have stopped an open page from following, so it has a field of its own, as the newest run has. |
| A map had no read-out. | Its cells are coarse, so it asks for the one bin under the pointer. |
| A map and its cuts, or a spectrum and its curve, were saved under one name. | The page adds a word for the plot. |
| A CSV file lacked the runs that were laid over the plot. | They follow in the same file. |
| A logarithmic bin had two centres. | The spectrum gave the geometric one. It is still drawn there, but read out as files and Python give it. |
| A map's cell without a value looked like 0. | It is grey. |
| A map's zoom was kept in bins across a rebin. | It is dropped when the axes change. A curve's map with `angle` also zoomed to the mirror image of what was dragged over; that has no test. |
| A reading whose age was not known looked fresh. | It says "age not known", also for a reading that is listed with a `placement`. |

The old test of subtraction had one other run, and expected the value for each microsecond, so it could not see the first two.

The tests are in `reducing.test.ts`, `maps.test.ts`, `scan.test.ts` and `history.test.ts`.

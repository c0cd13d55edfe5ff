# The page divided a region's counts by paused time

**Found by.** An independent test of the page in a browser, by a model.

**How it showed.** A steady sample gave 6,000 counts a second. The run was paused for half of its time at 310 K, and "Against a sensor" read 2,980 ± 17 there, with no mark.

**Cause.** A frame had only `seconds`, the window's whole length. That fits `events`, which include those of paused pulses. Counts, monitors and charge do not.
The same mistake was in the monitors' rates and the beam's current, which read 0 during a pause although the beam was on.

**Fix.** A frame also has `counting_seconds`, from the code that gives a sum its seconds. All three go by it, as does the regions' CSV. A second that was paused throughout shows a dash.

**Weighed.** Changing what `seconds` means would break clients that divide `events` by it, as the manual tells them to.
`good_pulses` was in the frame already, but it also leaves out vetoed pulses, whose time a run does count.

**Cost.** About 25 bytes in each frame's JSON.

**Test.** "a region's counts are not divided by the time for which the run was paused" read 583 for 1,000 without the fix. The current has a test in `history.test.ts`.

# A sum during which the settings changed over 127 times had no rate

**Seen.** The independent check's `stale_commands` changes the veto mask 135 times. `normalised()` then refused four runs, saying that their masks could not be read,
though nothing was lost. The raw counts were exact. In 14da856 such a run had a rate.

**Cause.** A pixel that was masked for part of a sum gets no rate, so a sum with any masked event needs its masks. A gateway wanted every version of
the settings in memory at once, and so gave up after 127. Vetoes, binnings and calibrations make versions too, though the mask stays the same.

| option | verdict |
| --- | --- |
| Join neighbouring versions that have the same mask, in the gateway. | Not built. The limit would only move to changes of the mask. |
| Let each version say in which version the mask last changed. | Not built. It saves look-ups, but moves the limit likewise, and does nothing for the runs that 14da856 stored. |
| **Add each version's mask to the sum's as it is found.** | Chosen. What was always masked and what was ever masked is all that must be kept, so there is no limit and no new record. A running sum adds only its new versions. |

**The price.** A gateway that has not seen those versions looks each one up, once, and the first download of the sum waits for that.
Curves still compare every version's geometry at once, and refuse such a sum by name.

**A mistake in the first version.** The gateway forgot all its sums of masks whenever it had 64, the unfinished ones too. A viewer of the last 20 windows makes a new one at each change.
Beside it, with up to five changes a second, the download of a run with 1,800 changes kept beginning again, and took 51 s. Alone, 1,600 took 16 s. A longer run would never have come.
Now the sum that was used longest ago goes, and never one that a question waits for.

**Tests.** `BinningsTest.ALongSumsMasksAreFoundInOnePassWhateverElseIsAsked`, `test_a_run_under_one_mask_has_a_rate_however_often_other_settings_changed`, and `test_each_of_more_masks_than_a_gateway_keeps_is_allowed_for`.
The independent check no longer excuses a missing rate.

# Under a shared clock, the renewal of a PV's former value overrode its new one

**Found by** Independent test of the bridges' fixes, by a model. The [fix for steady PVs](steady-pv-goes-stale.md) had caused it, and it was never released.

**How it showed** A meter's record was stamped 0.4 s before it got its value. The value only rose, but fell in the frames, with no mark.

**Cause** A renewal is placed where it is given, and a change by its own time, which was earlier.

**Fix** The ingest lists no reading before its own sensor's last renewal, and marks it `late` if that moves it to another window.

**On the way** The bridge could give such a change an age, so that it too is placed where it is given. That throws its exact time away, and the bridge does not know whether the clock is shared.

**Cost** Such changes are `late` more often. The renewal's pulse is only in the ingest's memory, so a takeover between a renewal and its change can still leave the former value until the next renewal.

**Test** `Marks.SayLateForAChangeThatIsStampedBeforeItsFormerValuesRenewal`.

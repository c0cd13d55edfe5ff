# `to_scipp` took a run's places and mask from a sum by pulses

**Found by** Independent test of the clients and connectors, by a model.

**How it showed** A backfilled image got the places and the mask of only the pulses since its order, though a bank had moved before that. And a run with a motor
had no positions, though the motor stood still.

**Cause** The client asked by `pulses:FIRST-LAST` for anything but a reduction. That covers only the windows which had the binning live, and cannot vouch for motors.

**Fix** The context of a run's totals is asked for by that run. A run that goes on may have had a mask lifted since the counts were taken, so those pixels are looked up by pulses too.

**Cost** If a bank moves between the fetching of a running run's image and `to_scipp`, it has no positions, with a warning.

**Tests** `tests/nexus/test_scipp_places.py`.

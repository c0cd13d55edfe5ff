# A region's and a monitor's PVs waited for a run

**Found by.** A model that connected to the PVs before the first run, as a Bluesky scan does. The scan timed out, and so could not take the run that would have made them.

**Cause.** A PV was made when it first had a value.

**Fix.** The names now come from the instrument's state and description. The description is asked for only when its version changes, since the display is renewed ten times a second.

**Test.** `test_regions_and_monitors_have_their_pvs_before_any_run`.

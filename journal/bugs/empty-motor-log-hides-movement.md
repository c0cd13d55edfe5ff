# An idle motor's empty log hid a detector's movement

Filed as `inputs/empty-motor-log-hides-movement`.

**Found by.** An independent test of inputs that other software has misread, by a model.

**How it showed.** A detector drove from 2 to 4 m, and the replay had a false peak.

**Cause.** The search for movement ended at the first step that could not be read. It also tried only two
points near the detector's origin.

**Fix.** It goes on along the chain, and tries the corners of the box that holds the pixels. A step that
changes but cannot be understood counts as movement.

**Cost.** None.

**Test.** `test_movement_is_found_at_the_pixels_and_all_along_the_chain`, in `tests/nexus/test_fit.py`.

# `draft` ignored a sloping beam

Filed as `inputs/draft-ignores-beam-direction`.

**Found by.** An independent test of inputs that other software has misread, by a model.

**How it showed.** With the source 2 degrees off the z axis, a peak at d = 3.005 was at 9.015.

**Cause.** Only the source's distance was used.

**Fix.** Places are turned so that the line from the source to the sample is z. A source that its chain puts
behind the sample is left out.

**Cost.** None.

**Test.** `test_places_are_measured_from_a_sloping_beam`, in `tests/nexus/test_places.py`.

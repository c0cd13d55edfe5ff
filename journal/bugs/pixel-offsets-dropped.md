# `draft` put all of a panel's pixels at one point

Filed as `inputs/pixel-offsets-dropped`.

**Found by.** An independent test of inputs that other software has misread, by a model.

**How it showed.** A panel with offsets, one `distance` and one `polar_angle` got steps of 0.

**Cause.** The single values were repeated for every pixel, and the offsets dropped.

**Fix.** Such a file does not say which way the panel faces, so the bank gets no place, and `draft` says why.

**Cost.** Its place has to be written by hand.

**Test.** `test_places_with_two_readings_are_left_out`, in `tests/nexus/test_places.py`.

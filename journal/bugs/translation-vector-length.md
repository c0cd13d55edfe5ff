# `draft` silently normalised a translation's vector

Filed as `inputs/translation-vector-length`.

**Found by.** An independent test of inputs that other software has misread, by a model.

**How it showed.** 1 m along [1.5, 0, 2] became 1 m, where scippnexus has 2.5 m.

**Cause.** NeXus asks for unit vectors, and readers differ on others.

**Fix.** A vector whose length is over 1% from 1 leaves the bank without a place, and `draft` says why.

**Cost.** Its place has to be written by hand.

**Test.** `test_places_with_two_readings_are_left_out`, in `tests/nexus/test_places.py`.

# `draft` transposed a square detector

Filed as `inputs/square-detector-transposed`.

**Found by.** An independent test of inputs that other software has misread, by a model.

**How it showed.** A peak at d = 1.994 was at 2.975.

**Cause.** In a square detector, x was always spread along the last dimension.

**Fix.** `NAME_indices`, `axes` and `axis` are read. With none of them the bank gets no place.

**Cost.** An unmarked square detector needs one of them, or its place by hand.

**Test.** `test_a_square_detector_runs_the_way_that_it_says`, in `tests/nexus/test_places.py`.

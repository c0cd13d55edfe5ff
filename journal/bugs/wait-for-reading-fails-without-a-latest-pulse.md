# `wait_for_reading` raised a `TypeError` for a reading with no latest pulse

**Found by** `test_each_points_file_is_right_or_says_what_is_not_known` on a starved machine, after its IOC had been restarted.

**Cause** An estimated reading may have no upper bound on its pulse, and then its `latest_pulse` is null. With `on_change=True`, the wait allowed for a missing key in the value in force, but not for null.

**Fix** Null counts as no bound, as it already did for a window's own readings.

**Test** `test_a_value_in_force_may_have_no_latest_pulse`.

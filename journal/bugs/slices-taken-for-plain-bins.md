# Slices were taken for plain bins

Scans, the late part and slices were built side by side.

- `scan(histogram=...)` added up the normalised bins. With two periods that gave 4 counts for each µAh for a true 2, and one slice without pulses made it NaN.
  It now adds counts and charges apart. **Test:** `test_a_scan_divides_all_slices_counts_by_all_their_charge`.
- A histogram that goes by a sensor or a motor has no late part, and a gateway refuses to give one. An export wrote one all the same, which could pass for
  the truth. It now leaves that histogram out. **Test:** `test_a_histogram_that_lacks_the_late_events_gives_no_late_part`.

# Placeholder geometry was believed if it had z offsets of 0

**Found by** Independent test of the fixes to files and clients, by a model.

**How it showed** `draft` put the bank at the sample, and `replay` refused the file.

**Cause** [The first fix](placeholder-places-are-believed.md) asked whether the field was there.

**Fix** It asks whether any z offset is other than 0.

**Cost** Nothing.

**Test** `test_places_with_two_readings_are_left_out`.

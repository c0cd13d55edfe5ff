# Copies of a charge or period log made a file unplayable

**Found by** Independent test of the changes to `replay`, by a model.

**How it showed** Two groups held the same `proton_charge`, and the file was refused. The release played it.

**Cause** The new check for namesakes passed over copies of sensors' logs only.

**Fix** Both use one test of copies.

**Cost** Nothing.

**Test** `test_copies_of_the_charge_log_are_one_log` in `tests/nexus/test_pulse_reading.py`.

# `count(counts=1e3)` was refused

**Found by** Independent test of the connectors and clients, by a model.

**How it showed** The gateway said that counts must be a whole number.

**Cause** Python wrote the float as 1000.0.

**Fix** The package sends a whole float as an integer.

**Cost** Nothing.

**Test** `test_a_preset_of_counts_may_be_written_as_a_float`, in `python/tests/test_instrument.py`.

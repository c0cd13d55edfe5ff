# One change could not calibrate every bank

**Found by** Independent test of the connectors and downloads, by a model.

**How it showed** `load_calibration` for hundreds of banks was refused as having too many keys.

**Cause** A guard of 1,024 keys, meant for small requests, also applied to commands.

**Fix** A command may have 20,000, which covers every part of the largest description.

**Cost** Nothing.

**Test** `test_one_change_may_calibrate_every_bank` in `tests/e2e/test_answers.py`.

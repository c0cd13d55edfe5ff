# `to_scipp_group` dropped a rate's doubt

**Found by** Reading the code, in an independent test of the clients and connectors, by a model.

**How it showed** Under a band, `to_scipp` had a `beam_doubt`, and the group of the same histogram had none. So its rates passed for exact.

**Cause** The doubts were added only on the way to a plain array.

**Fix** A group always has both doubts, as data. A sum of groups keeps only the keys that all have, so a doubt of 0 is given too.
scipp adds them, which overstates the sum's doubt, and never understates it.

**Cost** A group has two more keys.

**Test** `test_a_run_whose_last_pulse_is_vetoed_replays_with_its_doubt` in `tests/e2e/test_replayed_rates.py`.

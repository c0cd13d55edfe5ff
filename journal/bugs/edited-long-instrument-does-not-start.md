# A long instrument that had been edited did not start after an upgrade

**Found by.** An independent test of upgrades, by a model.

**How it showed.** Under 14da856, a bank of a long instrument was moved by `reload`. The next release refused the unchanged file, because it did not say what its times count from.

**Cause.** A stored instrument is excused from the checks of new descriptions. But "stored" was asked of the test for pixel tables, which compares the file's banks with the first description's. Any edit made the instrument look new.

**Fix.** The checks of a new description are apart from the tables' now, and apply only to an instrument that no host keeps. A stored one is judged by what its edit changes, as before. `halvard check --cluster` does the same.

**Cost.** None.

**Test.** `test_a_long_instrument_that_a_release_took_starts_after_an_edit`.

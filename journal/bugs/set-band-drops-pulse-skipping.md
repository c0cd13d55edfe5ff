# Moving the band turned pulse skipping off

**Found by** an independent test of reduction, by a model.

**How it showed.** On an instrument that uses every second pulse, the manual's `set_band(3.1)` succeeded, and neutrons of 7.05 Å were then counted at 3.55 Å.

**Cause.** A change replaces a part whole, and the method filled in defaults for the keys that it was not given.

**Fix.** It keeps them. The description now states the band in force, since a client could see only the parts that had been changed.

A change that is planned for a later pulse must keep the keys of the band at that pulse. The gateway knows only that other changes are planned, and not what they say.
So the client follows those that it planned itself, and refuses to guess past anyone else's. Merging in the ingest would need no such limit, but needs a new kind of stored command, which the release before cannot read during an upgrade.

**Cost.** A script that relied on `set_band(START)` to clear the stride or the end must now give them as `None`.

**Test.** `test_a_change_of_the_band_keeps_the_keys_that_it_does_not_name`.

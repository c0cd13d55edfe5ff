# The replay of an export lost its run's omissions

**Found by.** An independent test of exports and their replay, by a model.

**How it showed.** A readout left out half of a run's events, and declared an omission without a number. The replayed run had the same halved rate, with no note.

**Cause.** The export has each source's last omission, but the replay did not read it.

**Fix.** The source declares it again in the replay's last pulse.

**Cost.** The new run counts one omission for each such source, however many there were. From reading, `presumed_pulses` are not replayed either; that was not tried.

**Test.** `test_a_replay_has_its_runs_omissions`.

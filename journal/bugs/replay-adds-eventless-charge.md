# Under a band, a replay added charge that had no events

**Found by** Independent test of the fixes to replays, by a model.

**How it showed** An export of 60 uAh was replayed without `--run`, inside a run that the user had started. Its rate was 48.4 for 100, with a doubt of 0.008.

**Cause** The replay declares the pulses that made the export's first events, with their charges, for the doubt's sake. The banks then jumped over
those pulses, and so were live and empty for them. Only `--run` kept them out of a run, and nothing kept them out of a sum of windows.

**Fix** Detectors and monitors declare those pulses lost in their jump, as the generator's do.

**On the way** Declaring them with no charge would have given a steady beam the doubt of one that has just begun. Declaring them held would have vetoed the first events.

**Cost** A run of the user's own lists those pulses as gaps. Its total charge, which no rate is divided by, still includes them.

**Test** `test_a_replay_in_a_run_of_ones_own_is_not_live_for_earlier_pulses` in `tests/nexus/test_replayed_state.py`.

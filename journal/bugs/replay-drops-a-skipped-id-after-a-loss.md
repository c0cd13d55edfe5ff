# A replay did not count a skipped ID's events after a lost pulse

**Seen.** Under a band, a bank had 7,010 counts in a run, and 7,000 in the replay of its export. The other 10 were tallied as `not_live`. The run and its file are right.

**Cause.** Slow neutrons arrive during an ID that timing skipped, and count. An export lists only declared pulses, so it puts them under the pulse before, with longer times.
If their source was not live for that pulse, the replay declares that gap too, and so shuts them out.

The reader also moved each end of a loss on to the next declared pulse, so a loss grew over the skipped IDs after it, and a loss of skipped IDs alone vanished.

**Fix.** A loss keeps its own ends. Counted events under a pulse that their source lost can only have been moved there, so the replay stamps them with the ID at which the loss ended,
and shortens their times by as much. That ID is no later than their own stamp, so they unwrap to the same pulse. It goes by the file's own losses, and not by the gaps of the instrument that plays it, which may join several sources.

**Not built.** The export could list which events it moved. That would give each its own stamp again, but needs a new dataset, and changes no count.

**Test.** `test_a_replay_keeps_losses_that_end_or_begin_at_a_skipped_id`.

## A difference that is no fault

With motors that moved the band or a bank near vetoes, 17 replays differed from their runs, by up to 26% in a bank. Geometry lags its motors anew in a replay, and for longer with `--fast`.
Each of them stated `doubtful_pulses`, and reducing the run and its replay again gave the same total every time.

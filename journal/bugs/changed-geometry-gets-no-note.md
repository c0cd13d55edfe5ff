# A change of geometry during a run got no note, and saved curves lost their notes

Found by an independent test of curves and reductions, by a model. A bank moved 90% of the way through a background run. The sample less that background read −679 ± 3 for 0, with no note. And where there was a note, `halvard curve` and `save_curve` showed it nowhere.

## Cause

The look-up of a sum's geometry kept its last description and one flag, which only `incident` and `ki_over_kf` read. A download sent only the file.

## Fix

The look-up gives the names of the parts that changed, and all notes are made in one file from what was gathered. A download carries them in a header, which both clients show, together with whether the curve is complete.
GSAS, NXcanSAS and ORSO files hold them too. Asking for the notes in a second request was rejected, since a live curve moves on between the two. CSV and xye files stay bare, because a comment line would break the programs that read them.

## Why another geometry is still no refusal

A reference is often measured with the detector elsewhere. With `incident` each run has its own solid angle, so the result is right. A small recalibration between a can and its sample is harmless, and only the user knows what is small.
The released manual also promises that such a curve is made. What was wrong is that the one guard could be missed.

Tests: `test_a_change_during_any_of_its_runs_is_noted` and `test_whoever_saves_a_curve_is_told_its_notes`.

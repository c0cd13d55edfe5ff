# I(Q) was too high if frames overlapped at the monitor alone

**Found by.** An independent test of curves, by a model.

**How it showed.** With a bank at 10 m and a transmission monitor at 18 m, cells were up to three times too high, with no note.

**Cause.** The check that a monitor covers the detectors' wavelengths passed over all its events that were out of band. Those of an overlap depend on the flight path, so a nearer bank still counts them.

**Fix.** The part of the monitor's overlap that a pixel counts is now lacking, and gets the usual note or refusal. The monitor cannot tell those wavelengths apart, so no right value can be had.
The refusal has moved beside the note, since both need the pixels' paths.

**Found on the way.** With a `transmission_run`, a note said that the mean transmission stood in at such wavelengths, but it did so only in the empty beam's ratio. The other was 0, and I(Q) was half too high.
Now it stands in for both: `test_a_transmission_runs_mean_stands_in_where_the_far_monitor_tells_nothing`.

**Found by a test of that fix,** by another model. A curve by wavelength had no note, and a band without an end wraps the monitor's overlap, so that nothing is out of band.
Where the monitor behind the sample has nothing of the empty beam, the incident spectrum and the mean transmission now stand in, with a note. An overlap is noted whatever the axes:
`test_so_does_the_mean_of_a_runs_own_transmission`.

**Tests.** `test_a_monitor_at_which_frames_overlap_much_is_refused` and `test_a_monitor_at_which_frames_overlap_a_little_gets_a_note`.

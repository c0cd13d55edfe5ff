# A replay had no rate if the band had a motor

**Found by.** A model that checked loosened tests, and asked for the upper bound that `check_doubt` lacks.

**How it showed.** A steady run of 480 pulses had no doubt, and its band's motor never moved. The replay of its export had a doubt of 0.13 to 1, and so no rate.

**Cause.** A replay declares up to 64 pulses before its run, but gives the sensors a value only at the last of them. For the others the motor has no reading, so flights of any length are allowed for.

**A fix that was undone.** 6ea5b671 also gave a motor's opening reading at the first of those pulses, if its age showed that it stood by then. An independent test of that fix, by a model, got a wrong answer.
The band moved two pulses before a run, and timing then stood still for 3 s. The reading was old in time but only one ID back, so the replay stated no doubt where the run had 0.0083. The old bug only withholds a rate, so the fix was undone.

**Why that could not work.** An export has only the last reading before its run, and states neither that reading's pulse nor the earlier pulses' times. So no reading can be dated back exactly.

**Fix.** The run's first frame already lists each motor that strayed from its place, or had no reading, in the 64 IDs before. That goes by IDs and not by time. The export names the other motors, if the description did not change in those IDs,
and the replay gives those their opening values from the first of them. A motor that did move is left without, so its replay's doubt is at least the run's.

Exporting those pulses' readings would also give a moving motor its exact doubt. But the reading in force 64 IDs before may lie any way back in its stream, or be deleted. It was not built.

**Test.** `test_a_replay_has_its_rate_though_the_band_has_a_motor`. `test_a_replay_keeps_the_doubt_of_a_move_just_before_its_run` has the standstill, and fails with 6ea5b671.

**What that missed.** Every test replayed into a new cluster. A model that used the manual played one file twice, and the second replay found the first one's last reading still in force. So a motor that had moved, or had no value,
just before the run seemed to have stood still. The second replay stated a doubt of 0.007 where the run had 1. A replay now takes back the value of each such motor that its file does not list.
`test_a_replay_takes_no_rest_of_the_band_from_the_replay_before_it` has that.

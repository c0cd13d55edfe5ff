# A test started a host before its killed processes had ended

**Found by.** A run of CI, in `test_racks_are_upgraded_in_turn_and_can_go_back_until_the_level_is_raised`.

**How it showed.** The test kills a host and starts it at once. The new `halvard up` said that another was using the directory.

**Cause.** The harness sent its signals and did not wait. A killed process keeps its locks until its last thread has ended, so the refusal was right.
We first suspected the recent changes to upgrades, which had no part in it.

**Fix.** `Site.start` waits for the host's killed processes to end. `Site.kill` still does not wait, so hosts that are killed together die together.

**Test.** With each `SIGKILL` delayed by a second, the test failed with the same message before the fix, and passed after it. Without that delay it then passed 20 times of 20.

**Cost.** None. The product is unchanged.

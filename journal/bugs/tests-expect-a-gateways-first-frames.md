# Tests expected a gateway to hold a new cluster's first frames

**Found by.** Running the bridge's and the page's tests while their processes were paused at random, for under a second.

**How it showed.** `test_readings_of_sensors_that_are_not_in_force_cost_only_themselves` waited in vain for its readings. A new page had only the last of twelve windows.

**Cause.** A gateway follows the frames from the last entry of their stream. In a new cluster, a log node picks that entry only once it has one.
If the node is late while a test plays a burst, the gateway starts at the burst's end. The manual allows that: `frames?last=` gives only what a gateway holds.
This was seen in the page's test. The bridge's failed once, with no record of which reading it lacked, so there it is a likely cause.

**Fix.** Tests that need the first frames use `Cluster.all_frames`, which reads them with `after=0`. The page's test waits until each gateway has a frame before it plays the rest.

**Test.** With one log node paused during the first ten windows, the gateway held only the last in 8 of 21 tries. `all_frames` had all ten each time.

**Wrong guesses.** That the bridge loses a reading if it is killed just after a refusal: ten kills there lost none.
That waiting after `halvard up` would help: until the first pulse, there is no entry to wait for.

**Left.** The plots against time in `numbers.test.ts` also need a first burst. They have not failed.

**Cost.** None. The product is unchanged.

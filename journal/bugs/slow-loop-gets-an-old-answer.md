# A slow loop got an old frame as the newest

**Seen.** Once, `test_a_slow_loop_over_frames_skips_to_the_newest` got a frame that was five windows old. The test before it had just paused a gateway.

**Cause,** by reading. `frames()` polls two gateways and takes the first answer. The other's answer waits in a queue. If it has even one more frame, the loop's next turn
took it for the news, however long the loop had been away.

**Fix.** Each turn already asks the log for its newest number. It now polls until it has reached that number.

**Test.** `test_a_slow_loop_skips_to_the_newest_though_an_answer_ends_before_it` cuts every answer short, and failed without the fix.

# Two tests' set-ups were races

**Found by.** One run of all tests at a load of about 170. Each failed once. Their assertions and limits are unchanged.

| test | cause | change |
| --- | --- | --- |
| `test_a_source_outlasts_ingests_that_have_yet_to_learn_the_tokens` | It paused etcd to keep restarted ingests ignorant, and waited for 20 refusals by each. They now also learn the tokens from gateways and log nodes, within a second. The kept logs show the refusals ending after 0.4 s. | It pauses those too. |
| `test_viewers_are_told_why_frames_stall`, under TSan | It took the first state with a problem for the answer to its pause. That state was still live, and the only problem that a live state can have is that windows are partial. | It reads on past such a state. |

The second had failed before, with no cause found. Neither failure was reproduced on purpose.

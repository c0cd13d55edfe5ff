# The test of stalled frames could judge a state from before its fault (a race in the test)

**Found by.** One failure of `test_viewers_are_told_why_frames_stall` under the thread sanitizer, whose output was not kept. What follows is from reading, and was not reproduced.

**Cause.** The test opened its viewer, ran `halvard status` to find the log nodes, paused two, and judged the first state with a problem. Under a sanitizer
`status` takes seconds, and states queue in the socket meanwhile. Any passing problem among them was taken for the answer to the pause:
a gateway that is still catching up, or a second without frames after the test before had paused a worker.

**Fix.** It finds the log nodes first, and pauses them straight after a state that is live and has no problem. Its assertions are the same.

**Another way to fail, which is left.** A survey gives each process 700 ms. If the third log node takes longer, the first explanation names all three, and the next one,
0.9 s later, is right. That is a true statement of what the gateway knows.

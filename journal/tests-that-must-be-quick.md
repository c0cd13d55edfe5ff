# Tests that only pass if they are quick

CI failed once because a finished run had no complete frame among a gateway's last ten. A race in the gateway was the
first suspect. Printing the list showed the frame still there, followed by provisional frames: the test's timing source
had fallen silent, and the root then publishes ten a second. The test had one second for its recount.

Running the whole suite at a load of 40 found no more such tests. Load slows the cluster as much as the test, and
seldom stops either for seconds. So `pytest --stalls` holds up the test alone, for up to 3 s before a fifth of its
commands. One pass over 198 tests with it had two failures:

- A test of the bridge took the last frame for its run's, and got a provisional one.
- A write-off never came to an end. That was the product's fault. The roots had been paused between a frame's summary
  and its bins, and the events from which the next root would fold those bins again had lost every copy. Slowing the
  log's disks before the pause made it happen three times of three. It is fixed in dd88b70.

Stalls are not part of CI, because they differ from run to run and add minutes.

# Races in the process tests' harness, and in tests that use it

About one of 1,150 process tests failed in each run, and nearly always another. So the harness and half of the tests were read, asking of each assertion what guarantees it.
They were also run with every event loop held back now and then, by up to 120, 300 and 1,500 ms. "Seen" marks a race that failed a test. The others are from reading alone.

| kind | cases | what ends it |
| --- | --- | --- |
| A signal acts later than it is sent. | A killed process loses its environment, by which the harness found it, before it frees its ports and locks. A paused one's other threads go on until the first has had a turn. | `harness/signals.py` waits on a pidfd, and for every thread's state. |
| Something is used before it has started. | `halvard watch` began at whatever frame was next once it had connected. Hosts were stopped before they ran anything. Gateways were killed again before both were back. Prometheus can be ready before it logs its address. | `watch` names its first frame. `roll_call` and `kill_all` wait. |
| A survey has a deadline. | A process that missed its second in `status` had no problems or metrics to check. `caget` gave up after a second. A 503 was judged as the answer. | They ask again, or wait. |
| Leaders and ingests change with no fault, after 25 or 30 ms. | A new leader [forgot its warnings](takeover-forgets-what-was-left-out.md) (seen). A source that moved [was ended](outgrown-ingest-ends-a-moving-source.md) (seen). An ingest needs 100 batches of a source to doubt its times of flight (seen). | The first two were bugs. The third test plays again if the stream's writer has changed. |
| The wrong condition is awaited. | Provisional frames passed for a bridge's progress. A late source is listed before its events are counted (seen). | They wait for real frames, and for the count. |
| Work goes on in the background. | An old run got its note of deletion between two listings (seen). A root that was to be killed had ended by itself (seen). A copy of the data had windows left to publish. A root acted on a part of some pulses. | Each waits for that work, or pauses it. |
| Tests share ports. | A stopped cluster's ports were free, so another test's could take one and answer its clients. | Each of pytest's workers has a network namespace. |

One wait had the opposite fault. `Experiment.striking` waited for its fault to end before it ran its body, so no kill ever fell within the pause that it was meant for. Now they do.

**Wrong guesses**

- Old versions of psutil were reported to raise `FileNotFoundError` for a process that is being reaped. 2,585 exits gave none.
- The test of a recreated topic failed every time once provisional frames no longer counted. It had always been waiting for one, without saying so.

**Left**

- A stall of over a second can still fail `test_an_absent_bank_is_named_and_has_no_normalised_value`, which then hears "may be absent". One of over 3 s can fail the test of generators that share an instrument.
- The two tests of the log nodes' time find 0.58 to 0.78 at a load of about 230 on 32 cores, against a limit of 0.8. At higher loads, the one with twelve instruments failed three times, with 1.0 to 1.2.
  Dividing by how long its beams really lasted was tried and taken back, since a thread that is too busy then passes too.
  It later gave 0.54 to 0.87, rising with the 10 to 22 s that its generators took. So it now subtracts what a thread uses at rest beyond the beams' 4 s, and gave 0.48 to 0.61. That takes off only 0.05 to 0.09.
- Two tests failed once each with stalls of 1,500 ms on a starved machine. Their causes are guesses:
  - `test_under_a_band_a_rate_comes_with_its_doubt` never got its PV, which needs some charge. The generator's beam trips for 0.5 s, no sooner than 10 s in, and the run of 31 pulses may have fallen there.
    It later failed for a known cause, in 30 of 40 tries: its run began within a pulse of the change of band, so its doubt was 0.16 and it rightly had no rate. It now waits out the flights, with the same assertions.
  - In `test_the_publisher_goes_on_past_frames_that_are_lost`, the log never trimmed. That needs a checkpoint, and a root that takes over after the last frame sets no timer for one.

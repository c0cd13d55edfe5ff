# Races in the tests of runs, storage, Python and the page

About one process test failed in each full run, and nearly always another one. Repeating them showed little, so they were read, and then run with their races widened:
event loops held back for up to 350 ms, `halvard send` reading late, all syncs stalling together for up to 2 s in every 7, and `--stalls`. Reading found about half of what follows.

| kind | where | change |
| --- | --- | --- |
| The product was wrong. | A recount [took another history's piece](recount-takes-another-historys-piece.md). A write-off [needed a second order](write-off-needs-a-second-order.md). `run stop --timeout 4` gave no cause, since a gateway looks for one only once it has been asked. | All three are fixed. The last explains once more before it gives up. |
| A result depended on where orders fell. | In `test_together.py`, each histogram must have a rate in some run, but gates and motors decide the runs' doubts. Once moves widened those, 4 of 24 held-back nights had none. | A fourth run has still motors and a regular beam. Its doubt was 0 in 12 of 12. |
| The log had to keep its last entries. | Tests that lose or stall the archive needed the settings, and the root's last window. | The archivers are paused while the beam is still on. |
| A fixed amount of beam had to be enough. | Four seconds usually let the log trim 21 frames, where the test needed over 20. | It plays on until they are trimmed. |
| A step had to beat the clock. | Ten orders for pulses 4 s ahead, a wait for counts before its run ended, a signal before an export was over, and a status before a worker was steady. | What must not happen yet is held: timing, the beam or the job's sync. The worker is kept crashing. |
| A fault met a takeover. | A source that is moving to its other ingest when all of etcd is paused waits for etcd. | `without_etcd` picks a moment without one. |
| One sample of the time was judged. | 17 windows had to arrive within a pause of 2 s, so 0.3 s of stall at its end failed. | The median of all 20 must be in time, and so must a complete frame while the pause still lasts. |
| Something that is allowed was not expected. | A partial frame and its correction list the same reading. The page returns to a restarted gateway, and fills in older windows. A root that gets many windows at once dates a motor's rest from the last. Gateways answer 503, and stamp frames with their own times. | The tests allow for each. |

**Wrong guesses.** The log's last entries were first thought to go only when it is full, and a light second of beam was added to leave it room. They go by age, after 1.25 s in those tests.
The pause was first judged by one timely frame alone, which would have let frames freeze before it. A review caught that.

The band of `test_together.py` had been cut to 2.9 Å to make its doubts agree. That hid [a real bug](rates-outside-their-doubt.md), which showed only if run 3 ended after pulse 1255. It travels to 3 Å again.

**Left as it is.**

- Medians of 250 ms fail on a starved machine: one in a plain run at a load of over 200, and two with the races widened.
- Under the stalling syncs, a log of 30 MB with incomplete windows takes less than 1 M events/s, so `test_uncounted_events_that_lose_every_copy_are_written_off` may not work its backlog off.
- Under them, `archive delete` once ended with "give the order again". The likely cause is that it asks an archiver no more after one silence of 2 s. That is not confirmed.
- Under `--stalls`, a test of the 3 s silence limit outlasted that limit, and no ticket came between a table's sections. Each happened once.

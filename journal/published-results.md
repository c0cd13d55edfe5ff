# Published results

**Problem.** A model that played an instrument scientist fitted 100 peaks in 0.3 s, and had nowhere to put the answers. Sent as sensor readings, each landed on the next point of the scan. No run could stop on a fit's error,
and a dead time of 4.2 µs turned a ratio of 0.100 into 0.121 with no way to correct it.

## Where they are kept

These were weighed by reasoning. Only the chosen one was built.

| option | why not |
| --- | --- |
| As orders, in the timing stream | An order needs an open pulse, and every node reads that stream. An array of 8 MB would lie in the frames' path, and a finished run would need a search of the history. |
| In etcd | All that it holds must be rebuildable, and it is in no archive or backup. |
| As blobs, like snapshots | Old versions would vanish by themselves, but blobs may be lost, since they can be recomputed. A result often cannot. |
| A stream of their own, whose old entries expire | It bounds the history best, but the archives' walks, restores and reports of losses would each need to learn of it. |
| **In the run's record in the catalogue** | Chosen. It is replicated, archived, backed up and indexed by run already, and reductions keep their bodies there in the same way. |

The price is that the catalogue never forgets. Only the newest version is in the record, but each publication is an entry. So each run has a budget of bytes, and a quarter of it is held back for the finished run, lest a live loop
use up the room of the final result. A stream that expires is the way on if facilities meet that limit.

## What could go wrong

- **A paused gateway wakes with an old publication.** Remembering ids does not help, as thousands may have passed. So each request names the version that it replaces, and the client tries again if that has moved. The last 8 ids only tell a client whether its own try has acted.
- **Two editors displace each other.** A gateway's reductions and results share one. The root still takes the stream at each run's end, and the fault test checks that it gets its turn.
- **A loop that publishes uses up its user's 20 commands a second,** and a stop is refused. Results have their own allowance and their own lane.
- **The preset's judge dies.** The gateway could have stopped the run as it saved the result, but might die between the two. The root follows the catalogue instead, only while such a run goes on.
- **The file comes first.** A run's file is written within a second of its end, and the final fit comes after that. Automatic files leave reductions out so that a second try gives the same bytes. Results instead count their changes, as late doubts do:
  a file that has fewer is written again, or gets a supplement if it is large or its events are deleted.

## Out of date

The strict rule, that the run has a later pulse, is true of every live result, and so says nothing. A fixed 5 s would keep a run from ever stopping on a fit that takes 10 s. So a live result may lack 5 s or a tenth of the run.
One that was published without its pulses during a run never counts as final, since the gateway can only stamp it with the pulses that the run had on its arrival.

A model that had not written this found three faults. Late events that came during a slow fit left its result current, since they were counted at the publication and not at the reading. `wait_for_file` did not wait for the withdrawal of a run's last result.
A list of masked rows lost its masks, through a rewrite of mine that was meant only to please the type checker.
Its second try found that a factor along one vector was taken by a curve along another, and that stating `pulses` hid that the counts of `of` were incomplete.

## The other runs that it used

At first only a result's own run was judged. A ratio to a vanadium run that was still counting then stayed current for ever, and a run could stop on it. Now a curve's header lists every run and array that went into it,
Python passes that on, and the result keeps it. A result that is made from a result takes over that one's list, so judging never recurses.

| question | answer | what lost |
| --- | --- | --- |
| May a reference lag, as the own run may? | No. The gateway decides at the publication, once and for all, whether it has the reference's final counts. | With a lag, a file would be written as current and be wrong 5 s later, and the root and the exporter would each need the reference's live state. An instrument counts one run at a time, so the lag would never help a preset. |
| Who notices a reference's late events, or a replaced factor? | Each reader looks up the used runs' records. | Marking every user as the reference changes needs an index from runs to users, and leaves a moment in which the answer is wrong. |
| What of the file, which looks nothing up? | The exporter does keep that index, in memory. It saves the cause in the result's own record, which counts as a change, so the file is written again. | Looking up while writing would let two tries give different bytes, and would never rewrite a file. |
| Should Python remember all that a thread has read? | No: `of` takes a list. | In a notebook, a mere look at the run that is counting would put the next result of any other run out of date. |

## Measured

One small cluster on a machine with a load of 70 to 130, in one sitting:

| what | time |
| --- | --- |
| From `publish` to a Python viewer at the other gateway, 60 numbers | 7 ms at the median, 14 ms at the 90th percentile, and 77 ms for the first, which takes the stream over |
| An image of 512 × 512 with errors | 1.2 s to publish and 0.5 s to read, as JSON |
| Ten runs of 0.2 s, each waiting for its file | 15.7 s alone, 14.3 s beside a loop that published at its limit, and 14.7 s beside two at different gateways |

So editors that displace each other did not hold runs up. The slowest publication among them took 0.5 s.

**Tests.** `tests/e2e/test_results.py`, `tests/catalogue/results_test.cpp`, the last three of `test_experiments.py`, and `web/tests/results.test.ts`.

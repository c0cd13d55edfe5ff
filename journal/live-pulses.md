# Live pulses

## The problem

At c06fc0c a run had one charge. Scripted sources that count 10 events for each µAh showed what that did:

| fault | counts for each µAh | status |
| --- | --- | --- |
| A bank killed, closed or signed off for half the run | 5 | clean |
| Timing killed for half the run | 20 | clean |
| A 1 s run ordered while timing was off | 100 | clean |

The recount said "exact" each time, since it asked the same wrong question. A watermark meant both "I saw
nothing more" and "I was not there", and a skipped pulse ID had events but no charge.

## What was built (c40c5e2, 0d40bc9)

The record that closes a pulse says whether its source was live for it. The assembler, which already reads
every head, hands that to the fold and to the delta. The root adds a source's pulses to the run with its first
share of each window. None of the options below was built and timed: they were weighed on paper, against the cases.

## When is a source live?

| option | why not |
| --- | --- |
| While it is connected | A source that is cut off and returns with its backlog has lost nothing. It would also rest on clocks. |
| Unless it declares a loss | A killed readout declares nothing, and programs written for c06fc0c cannot. |
| Only for pulses with events | A weak monitor would lose its empty pulses, and its rate would rise. |
| From where timing stood when the life began | It is wrong while timing lags or is off, and for a readout that connects before its hardware starts. |
| **From the first pulse that a life tells about** | Chosen. It is a function of the stream alone. |

Three refinements came from thinking through programs that already work:

- The first pulse is settled only as the watermark passes it, since threads send pulses in any order.
- A source with a cursor resumes exactly, by the manual. A sparse one would otherwise lose its first empty pulses.
- A first watermark after joining is believed, or a quiet bank would look absent. After a restart, one that leaps is a skip.

What stays wrong: a source that joins and then skips by a watermark, or keeps a cursor but cannot replay, must
declare its loss. The generator does so.

## Pulses that were left open

A source that dies leaves part of a pulse saved. Binning it with no charge, or with the whole charge, is wrong by
up to a pulse for each period of flight time: 0.8% of a 2 s run. So those events are tallied as `not_live`, as a
vetoed pulse's are, and the export keeps them. A declared loss needed that tally anyway.

## How it reaches the root

| option | why not |
| --- | --- |
| The root reads every source's heads | One more reader for each source, and a replay at each takeover. |
| Pulses as one more summed tally, from share 0 | Charge is not an integer, and the run could not list its gaps. |
| **Every delta carries its window's gaps, and a sum keeps one copy** | Chosen. It is 7 bytes when there are none. |

Live charge is added up, not subtracted from the run's. A bank that is silent now therefore has the right rate in a
run that is still going on, and one that was never there has exactly 0.

## Skipped pulse IDs

An instrument that gets four pulses of five ran a 4 s preset for 5 s. Counting every skipped ID as time would
let a jump in IDs, or an outage, end a run with nothing measured. Pulse times only label data, and one can be wild.
So IDs count as time if under a second's worth are skipped together. An outage shorter than that counts as time
with no charge, and is not listed as a gap; its events still show as `undeclared`.

## Sums over banks

No one divisor is right for every bin of a histogram that adds banks with different charges. The first one served made
its total the sum of the banks' rates, and left the shape wrong with no sign. Now such a sum is refused by name. Keeping
every spectrum by bank would make it right, but multiplies its bins by the number of banks in every delta; a user who
wants that sets `groups_per_bank`. A tolerance, such as 0.1% of the charge, was left out as one more rule to explain.
A monitor's counts are scaled by the ratio of live charges: counting them
over each bank's own pulses would need every monitor's tally for every pulse.

## Late events

They are outside `saved`, so no window's count ever holds another's events. At first they were tallied in the run during
which they arrived, since a finished run's record was final. That charged a run's tail to the next run.

Now a window lists its late events by pulse. The book gives them to an unfinished run at once, and keeps the rest until
the root has added them to the catalogue's records, going back from the newest run. Each tally remembers the windows
that its events came in. That makes a second writing by another root harmless, and tells an export where to look.

| option | why not |
| --- | --- |
| Ingest stamps each late batch with its run | It knows only the runs that are not over. |
| An export scans the stream from the run's end | It grows with the age of the run, and the record stays wrong. |
| A note beside the summary | A run that is not finished has no notes, so there would be two tallies to add. |

## Stored runs

c06fc0c's totals binned undeclared pulses. A flag in each window says which rule holds, so those runs still
recount as exact.

## The check at full rate

`tests/e2e/gaps_bench.py powder --rate 40M` at df85ef7, once, on 32 cores shared with other work. Timing was killed for
10 s and then bank8 for 10 s, and log-1 returned with another cluster's disk. The run had 1,245,358,039 events, of which
408,550,042 were undeclared. It was exact, and listed gaps of 10.02 and 10.03 s. bank8 had 4.465 of the 8.311 µAh. Each
bank's counts for each µAh were within 0.06% and 1.8 standard deviations of those before the faults.

903 seeds of `storm_main --meddling`, with timing gaps and declared losses, broke no promise.

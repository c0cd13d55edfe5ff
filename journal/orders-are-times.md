# Orders beside the Kafka bridge are times

## The problem

The bridge declares pulses a second or a whole backlog after they happen. To place an order, the ingest asked it for the present pulse, and the bridge guessed: from held
messages, from silences, and from an estimate of the pulses' clock. Each guess was wrong in some case, and each fix added a rule. Three cases were still pinned as wrong answers with no mark:
[behind a trip that readings fill](bugs/present-misses-a-trips-empty-pulses.md) an order was 697 pulses early, [in a long backlog](bugs/order-in-a-producers-catch-up.md) 9 s early, and
[under a fast clock](bugs/fast-pulse-clock-orders-act-in-the-past.md) early by its lead. A guess also bound the bridge to make the pulses that it had promised, which [made held events late](bugs/run-beside-the-bridge-starts-early.md).

The common cause is that a pulse ID was wanted before the data that defines it existed. A time needs no data.

## The options

None but the last was built. The others were ruled out by reading the planner.

| option | why not |
| --- | --- |
| Hold the order in memory until the data passes its time | A stall of over 8 s outlasts its giver, and a change of ingest loses its time. |
| Plan it at once at a placeholder pulse near the limit, and rewrite that later | It reuses the planner's rules for a present that is ahead of the watermark. But those are the rules that guess which run a preset has let in. Placeholders would reach records and refusals, and two that become one pulse change what was checked. |
| Count periods from the last pulse by the ingest's clock | IDs do not count through a long silence. It is the same guess in another process. |
| Save it with its time, halt the windows at its pulse, and plan it there | Chosen. The planner sees what it sees beside a prompt source, so presets, queues and pauses need no new rule. |

The cost of the last is that the answer is needed before the order is planned. A copy of the state gives it: every waiting order is carried out on that, one made-up pulse apart, and then the new one.
The made-up pulses are held, so that they count towards no preset. Otherwise a run of three pulses would seem to have ended after three orders, and its stop would be refused.

## Decisions on the way

- **The answer waits for its pulse, for up to 5 s.** The plan was to answer after one commit, with no pulse. But released clients turn the `at` of a pause or a mask into an integer, and scripts read a new run's `first_pulse`.
  Whoever edits a mask also expects to find it in force. So the order is saved at once and only its answer waits. After 5 s, `at` is the earliest possible pulse and `awaits_pulse` says so. The price: a script that starts, sleeps and stops has a run that is longer by the bridge's lag.
- **Large orders are not in the state.** The state is in every entry. A mask of 100,000 ranges would be written some sixty times in a second's wait, and without end in a backlog. The limit for planned changes, 8,192 ranges, would have refused masks that worked before.
- **A stop that is given again is a repeat.** Its run is still seen to go on, so a user stops it again. Taken literally, that would end the next queued run.
- **A stop beside a bridge that has signed off waits.** It used to act where the bridge stood, so a restart of the bridge cut the run short. Stopping it again, or closing timing, still ends it there.
- **A change of banks is never timed.** Hosts restart on its answer, so it must not be dropped later.
- **Processes read their host's level every second, not every ten.** The new bridge is refused at level 3, and whoever raises the level starts it next.

## A scan through the bridge

Eleven points of 0.5 s with Python's `count`, on mock brokers. A detector and a monitor each have the stated rate, and send nothing for an empty pulse. The figures are the seconds of beam between two points,
as median and worst of ten. The two programs ran side by side, once, on a machine with a load of 150, so they are rough.

| events a second | `disorder_ms` | asking for the present | orders as times |
| --- | --- | --- | --- |
| 600 | 1000 | 1.6, 6.5 | 1.6, 2.1 |
| 5 | 1000 | 2.0, 7.4 | 1.7, 2.3 |
| 5 | 200 | 1.5, 7.3 | 1.2, 2.0 |
| 1 | 1000 | 5.0, 7.6 | 4.2, 7.0 |

The wait for a start's pulse costs nothing here, since the point is counting meanwhile. What is left is the wait until each producer has sent past the point's end.

## What went wrong while building it

The code that serves an older bridge takes any watermark of a source that is asked nothing for an answer about the present. So after a reconnection it released the waiting starts, and runs began up to 5 s early. The test with new ingests and the random one both showed it.

The session's lead added one byte to every entry of every source, which a test of the state's size caught. It is now written only where it is set.

## What it rests on

The ingest's wall clock and the declared lead. If the pulses' clock is behind its declaration, orders act that much late, and `status` says so once one has waited for 10 s. If it is ahead by more than the bridge's lag, they act at the first open pulse.

## Tests

`tests/ingest/timed_orders_test.cpp` gives orders at known times and compares each run's pulses with the truth. Its random test gives 150 orders while the lag varies from 0 to 7 s, timing stalls and ingests are killed.

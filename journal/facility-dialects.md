# Connectors: what is not understood must not pass for nothing

## The problem

Nine faults were found by reading other facilities' public bug reports and trying each on 14da856. All gave a wrong answer with
exit status 0, and seven gave no report at all. They were three kinds, so both connectors were then read through for each kind,
beside the schemas of ESS (bdb12d3) and ISIS (12135ce), ESS's file writer, and ISIS's record of decisions on clocks.

| input | 14da856 | right |
| --- | --- | --- |
| Half of a run's pu00s have vetoes but no charge | 80 counts for each uAh | 40 |
| A un00 says mK for a sensor in K | 300 K | 0.3 K |
| A mask that HDF5 1.10 cannot open | 120 counts | 60, or a refusal |
| A run's GPS times, 2 s from the computer's | 180 pulses | 300 |
| An abort, and its recovery | Runs of 1,400 and 1,600 counts | One of 3,000 |
| A reconnection that is dated before its disconnection | No reading ever again | Three |
| Pulse times 36 s behind Kafka's, and a beam trip | 300 events in frames | 1,000 |
| Two detectors that both number from 1 | 1,300 and 0 | 1,000 and 300 |
| An accelerator that is an NXsource | 26 m | 20 m |

Only the chosen options below were built. The others fell to the counterexamples given, so they have no numbers.

## What is not understood

Three places turned "unknown" into "absent". The decoder's last line made any other schema an `OtherMessage`. The schema file left out
trailing fields, which FlatBuffers then hides. And `Node::find` gave nothing for every failure.

Each default is now the other way round. A schema is passed over only if it is listed as a service's, or names a sensor that is not ours.
Each table has all its fields, and one more in a message's vtable is an omission: that would have shown `abort` and the GPS times on the day
that they were added. `find` throws if the group lists the name, so every reader of a mask, a veto or a charge fails by name with no check of its own.
Only the walk over the file catches it, since a broken link to a camera's images must not stop a replay.

| for an unreadable message on a topic of events | why not |
| --- | --- |
| Exit | One stray message stops the instrument's counting, at every restart too. |
| Its sources are not live from the last readable pulse to the next | Events of pulses that are not live are not counted, so a heartbeat in a new schema would cost good data. |
| Not live only for pulses with no events | A sparse monitor would be live only when it counted, and its rate would be too high. |
| An omission in the run's record, as for a malformed message | Chosen. The source stays live, so its rate is low, and the record says why. |

The audit also found: vc00 was ignored; a run of several periods was added up unremarked; an array left a sensor's old value in force;
an alarm's unknown word counted as harmless; and text of over 1 MiB read as none, so a long log of alarms was no alarms.

A unit is a state like an alarm, in order of time. The first guess was to apply a new unit to the last value. That makes 0.3 K into 0.0003 K
between a change to mK and the next value, so the sensor has no value then. The cursor keeps a byte for each sensor and a list of units,
as a string for each would not fit beside 2,000 sensors. What is left: a value that is passed on before any un00 has been read is taken as described.

## A sensor's connection

Over pvAccess the forwarder dates a disconnection by its own clock, and a reconnection by the value's last change. Files had no reading of
`connection_status` at all.

| option | why not |
| --- | --- |
| Order states by Kafka's timestamps | The forwarder gives those the same times. |
| A value that is dated after the disconnection ends it | A controller whose clock is 2 s fast would make its dead sensor live for good. |
| Each state waits for the one before it | A connection from a clock that is an hour fast would hide a disconnection for an hour. |
| A connection waits for the disconnection before it, and a disconnection cancels a later-dated connection before it | Chosen. Each doubt goes towards no value. |

A reconnection that is dated before its disconnection makes a gap of no length. That is right for the value, since its date says that the value
did not change meanwhile. Two partitions have no order, so a reading that comes while its sensor counts as disconnected is reported.

Messages that Kafka deleted unread may have held a disconnection, yet every value stayed in force. Now all end there, since nothing says which
sensors a partition had. A repeat brings a value back.

## Two clocks

In a silence the bridge's present came from Kafka's timestamps, and it closed 36 s that the pulses' clock had not reached. It now subtracts
the lag of the pulse that was written last. Running on from the last pulse by the steady clock was rejected: after a backlog of an hour,
a run's stop would wait for up to an hour. The lag is in the cursor, since a bridge may restart within the silence.

The first version let the lag hold back runs too. A test with a recorded message from years ago, and a stop at the present, then waited for ever,
as a facility would whose GPS clock had failed. So beyond a minute a start or stop is ordered by Kafka's clock, but closes no time that the pulses' has not reached.

Shifting readings by that lag was rejected too. A producer that holds its events for 36 s looks exactly the same, and its readings are right as they are.
So over 10 s they are placed by their times, and the run's record says that they may be late.

## Detectors that each number from 1

In a file, the groups say whose each event is and each detector lists its ids, so the offset to the bank of that name is known, and needs no option.
Kafka gives no list: ids from 1 to 3 fit a detector that counts from 0 as well as one that counts from 1. So the bridge does not guess, and takes `[pixel_offsets]`.
Without it, a producer with a bank's name cannot fill another bank. For other names, 128 ids of each topic in each pulse are compared.
Comparing their spans was rejected, as two topics may well have interleaved ids.

## Aborts

An omission that says "aborted" was the first plan. It is tallied where a source's watermark stands, which may already be past the run,
and only a source's latest omission keeps its text. The stop's own `by` is in the run's plan for good, so that carries it. A finished run cannot be
opened again, so a recovery joins its run only while the abort is still waiting in the bridge.

## Times in the future

The clock still decides whether such a message is held for its pulse or given up, as [kafka-waiting](kafka-waiting.md) found no way without it.
But its events are now saved either way: with no pulse, in the late part of the run that is going on.

## Private groups

Neither the NeXus manual nor the documents of ESS's and ISIS's writers were found to define a mark for them. Groups whose names begin with `_` or `.`
are taken as private, and each within the entry is named in a note.

## Cost

`draft` of 8 detectors of 262,144 pixels with 9.6 M events, three times in turn on a busy machine: 0.33 to 0.41 s in 14da856, and 0.39 s now.
With all eight numbered from 1, which 14da856 refuses, it takes 0.36 to 0.46 s. The bridge's rate was not measured again.

## Tests

`tests/kafka/dialects_test.cpp`, the last tests of `readings_test.cpp`, `runs_test.cpp` and `pacer_test.cpp`, two in `tests/kafka/test_runs.py`, and
`tests/nexus/test_dialects.py`.

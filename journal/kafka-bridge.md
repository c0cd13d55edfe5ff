# The Kafka bridge: save the decision, then repeat it

## The problem

Kafka's messages have no pulse IDs and no end-of-pulse marks. The bridge has to decide when a pulse is
over, and to number it. Those decisions depend on clocks and on which partition was read first. One
bridge also feeds a dozen of Halvard's sources, and each saves on its own. After a crash, one bank may
have a pulse that the next lacks. If the new bridge numbers pulses differently, or closes them at another
moment, events are lost, repeated or put in another window.

## Options

Only the last was built. The others fell to the counterexamples given.

| option | why not |
| --- | --- |
| A consumer group's committed offsets | They are not atomic with the log. This is how ISIS's aggregator can lose or repeat pulses. |
| Each source saves its own offsets with its own events | It is atomic, but says nothing of pulse IDs. If a late pulse was left out before the crash and is in time afterwards, every later ID differs between two banks. |
| The ID is the time divided by the period | It needs no state, but SNS's period is 16,666,250 ns and not 1/60 s. That is half a period out after 20,000 pulses, under six minutes, and then two pulses get one ID. |
| Steps, saved ahead in the timing source's cursor | Chosen. |

A step is a set of end offsets, a closing time and a clock reading. It is saved with the pulses that it
closes, before any of their events. The assembler is a pure function of the cursor and Kafka's messages,
so a new bridge repeats the last step, and each source's own watermark tells what it already has. The
policy, in `pacer.cpp`, needs no saving and cannot break exactness. The crash test uses this: it picks
steps at random, however badly timed, and crashes at every point. It checks that each event is saved
once in its own pulse or else reported. The cost is one log round trip a step, against a wait of a second
for disorder.

## Traps found while designing it

[kafka-waiting](kafka-waiting.md) has since changed the rules on clocks, silence and held messages.

- **A resume offset is not enough.** Reading again from the oldest open message looks sufficient. But a
  message refused as 11 s in the future is acceptable by the time of the restart, and would reach only
  the sources that were behind. The cursor lists exactly which messages are held, as run lengths.
- **Silence is not idleness.** With a plain timeout, a broker outage closes the open pulses, and all that
  producers had buffered is late. Each step first asks the brokers where every partition ends. No answer
  means no closing. This also keeps a run's stop, on another topic, from being overtaken by a backlog.
- **One bad clock must not close pulses.** A partition's progress is the time that two messages in a
  row have reached, and never more than the bridge's own clock.
- **Empty pulses are not made up from the clock.** It would keep frames coming with the beam off, but a
  stalled producer's backlog would then all be late. They are filled in only towards a real pulse or a
  run's boundary.

## Where librdkafka is linked

Every role is the one `halvard` program, so whatever it links is loaded 2,900 times. The bridge was first
linked in (commit 278b3f2). The same objects were then linked with and without it. Memory is that of one
of 20 waiting processes, and CPU the median of 300 starts on a busy machine.

| | shared libraries | private memory | CPU to start |
| --- | --- | --- | --- |
| linked in | 18 | 1,404 kB | 15.8 ms |
| left out | 13 | 1,196 kB | 14.5 ms |

That is 600 MB over a facility, for a command that it runs 12 times. Debian has no static libsasl2, and
`dlopen` would hide the dependency from the package tools. So `halvard bridge` executes a second
program, `halvard-bridge`.

## Speed

`tests/kafka/measure_bridge.py`: 15 s in real time, through 64 partitions of the mock brokers into the
powder example, with the default disorder of 1 s. The machine's load was 25 to 30, and the run had
priority. Every event was saved, with no incident.

| messages | rate | bridge's cores | memory | window to frame: median, most |
| --- | --- | --- | --- | --- |
| 12,400 events of one bank, as at ESS | 40 M/s | 0.71 | 399 MiB | 1,106, 1,187 ms |
| the same | 80 M/s | 1.06 | 852 MiB | 1,134, 1,311 ms |
| 100,000 events of all banks, as at ISIS | 40 M/s | 0.93 | 481 MiB | 1,379, 1,442 ms |

With events sorted before packing, 8 s at 80 M/s took 0.84 and 1.10 cores for the two styles, at a load of 50 to 100.
Neither Debian nor conda-forge packages a real broker.

The limit was not reached. Events are packed as they are read, so closing a pulse only joins blocks. The
ISIS messages probably wait longer because each partition gets one only every nine pulses, and progress
takes two. A mock partition keeps 5 MB, so neither a long backlog nor the whole rate on one partition
could be tried.

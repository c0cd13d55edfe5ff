# Going on without a silent sensor

One dead sensor program kept every later run from finishing, until a person closed its source.

**What the limit does.** An operator's close ends the source's life, and refuses what it had buffered. That is wrong for a program that was only paused. A suspension signs the join
off and keeps the life, which joins again when it next connects. The library needed no change. The stream remembers the source's own watermark, and readings
that are stamped between that and the stream's are kept as late.

**Who keeps the time.**

| option | why not |
| --- | --- |
| Pulses since the source's watermark | After an outage of the log, timing's backlog would close every sensor at once. And the last run before the beam stops would never end. |
| The ingest that has the stream | None has it, once that ingest has died too. |
| The root, while its frames commit | The source's stream may be on other log nodes, which are down. |

So the root asks who holds the source, four times a second while it holds a window back. Each answer is a write to that very stream, and only the time between answers counts.
The order names the watermark that the root saw, and is refused if the source has moved since.

The order goes into the source's stream, and its line in the history into timing's. The source's stream [keeps the order until that line is written](bugs/silence-limit-leaves-no-line.md).

**A bug on the way.** The first version kept the connection of a program that was silent but alive. Its next readings were acknowledged though it had not joined again, and so were in no frame.
The first test with such a program found it. A connection is now dropped whenever an order signs its join off.

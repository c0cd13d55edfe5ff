# Joining an instrument to EPICS

## The problem

A scan of 200 points against a real IOC was exact, but its sensors needed a forwarder written by hand, and no scan tool could start a run.

## Which library serves PVs

| option | what was found |
| --- | --- |
| Debian's `libca-dev` 7.0.3 | A client only. Debian has no server library, so sensors would work and the run's PVs would not. |
| The portable server, PCAS | It left EPICS Base at version 7. conda-forge has it only inside `pcaspy`, a Python package. |
| A `softIoc` child that is written to by Channel Access | A second process to keep alive, and no way to hold a write open without the `busy` record, which Base lacks. |
| **Base's own database and server, linked in** | Chosen. Asynchronous device support gives put-completion in ten lines, and access security comes with it. |

Base is linked statically, and its expanded `.dbd` is compiled in, so the installed program needs no files of EPICS. It is a program of its own, as the
Kafka bridge is, so that 3,000 workers do not load it.

Records cannot be made after `iocInit`, but regions come and go. Numbered slots, as areaDetector has, were rejected: a scan that reads slot 2 would silently get
another region once the first is removed. A new name becomes an alias of one of 256 spare records instead.

## A silent IOC

A monitor says nothing while a value stands still, and Channel Access needs 35 s by default to drop an IOC that hangs. The old value would be in force for
all that time. Each PV is therefore read four times a second, and loses its value after eight ticks with no answer. Ticks are counted, not time, since the
first design blamed the IOC for a pause of the forwarder itself.

The same questions bound when a change happened. Marking every change with that range would mark nearly all, as the range is five windows. So a change whose own time
is within 20 ms of its arrival is believed, which is the assumption that is already made of timing's pulses.

Holding the source's watermark back until the IOC answers was considered, and dropped. A marked reading is listed at its latest pulse anyway, so it would have stalled
frames and gained nothing.

## Values that the cluster has ended

A restart of timing, or a silence limit, ends a sensor's value, and a motor that stands still never sends another. Sending every value every few seconds would fill the
logs and still leave a gap of that length. Instead the program looks at the newest complete frame once a second, and gives again what that lacks.

## A start that fails

Put-completion cannot fail: a scan tool goes on and reads the counts. Leaving the write open for ever would be safe, but ends the night. So the write completes, and
the run's PVs are NaN with an invalid alarm until there is a new run.

## Texts

A text first had the value 0, which would have given a sample's name a mean of 0 in the run's record. It is NaN, which every range and sum already leaves out.

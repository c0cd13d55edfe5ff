# Two copies against the release

The changes to the write path were mostly timed on an overloaded machine. These are runs of ad1700ea on an idle virtual machine of 32 cores.

## Eight hosts with ports of a set speed

The reference instrument took 40 M events/s for 25 s, while a host was paused for 2 s in every 5. Every count was exact.
The release's runs of this series failed to start, for want of a Python package, so these have nothing to be compared with yet.

| ports, Mbit/s | p99, ms | longest, ms | bytes an event |
| --- | --- | --- | --- |
| 2,000 | 144, 117, 116 | 220, 126, 141 | 9.4, 9.6, 9.8 |
| 800 | 108, 137, 148 | 123, 191, 173 | 9.6, 9.8, 9.8 |
| 800, with a hot bank | 873, 2,074, 959 | 973, 2,139, 1,030 | 9.4, 9.6, 9.9 |
| 2,000, with a slow host | 175, 133, 125 | 255, 281, 303 | 10.1, 10.2, 10.0 |
| 600 | 1,652, 1,253, 1,489 | 1,798, 1,321, 1,575 | 10.8, 10.8, 11.0 |

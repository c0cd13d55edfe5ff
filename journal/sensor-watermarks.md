# Sensors close each window just ahead of timing

A window is complete only when the sensors have closed it, but a thermometer knows nothing of pulses.
Its library has to learn them from the timing stream, and send watermarks between readings.

| option | sensors' watermark after timing's, 0.2 ms round trip | with a 2.3 ms round trip |
| --- | --- | --- |
| Close a window on hearing that timing has (`alternatives/sensor-closes-behind-timing.patch`) | 2.5 ms (worst 3.7) | 8.7 ms (worst 9.8) |
| **Also close the next one by the local clock, half a period early** | -5.9 ms (worst -3.8) | 1.6 ms (worst 3.6) |

These are medians over 197 windows in simulation, as a reader of both streams sees them.

The first puts a second commit in series with timing's, on every frame; and when one ingest holds both
streams and fails, the two recoveries add up. The second costs accuracy: a reading in the last half
period of a window is stamped one pulse late. The library never runs more than one window ahead of
timing, so a wrong local clock cannot close much. A source that needs exact pulses stamps its own.
That half period was [given up later](bugs/reading_in_next_window.md).

Following has one trap. A source notices a paused ingest by a missing acknowledgement, and a follower
sends nothing until the ingest tells it of the next window. Pausing the ingest at 50 moments of a
window left the sensors stuck at 3 of them. A follower now sends an empty batch when that news is
overdue.

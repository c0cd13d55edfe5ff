# With pulse skipping, a rate by charge was off by more than its doubt

**Seen.** With a stride of 4, a run of 120 pulses lost 4 pulses in use to vetoes. It read 10.3% low, and its `beam_doubt` was 0.
By the same cause, 6 pulses have one in use or two, so their rate is off by a third. Timing that declares only the pulses in use has no such error.

**Cause.** A span has the charge of all its good pulses, and the flight took each of them to make neutrons.

| option | verdict |
| --- | --- |
| In the doubt, a pulse in use stands for its stride and the others for nothing. | Built first. Each run's doubt then equalled its error. But the solvent's curve in `test_curves.py`, which is divided by a monitor, got errors too large for its scatter: the pulls spread by 0.59. |
| **The same, with that part kept apart from the beam in flight.** | Chosen. A monitor sees the same pulses in use, so a rate by one has only the flight's doubt. The solvent's test passes unchanged. |
| Divide by the charge of only the pulses in use. | Not built. It is exact, but a run's charge would no longer be the one that the facility states, nor the one that its preset goes by. |

**Limit.** Two lags do not bound the others. In 41 pulses with a stride of 4, some wavelengths have 10 pulses in use and some 11.

**Test.** `test_with_pulse_skipping_the_doubt_goes_by_the_pulses_in_use`.

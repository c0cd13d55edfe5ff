# The emission delay

**Problem.** Neutrons of 20 meV that left 100 µs after the pulse had their elastic line at 2.06 meV. The guide named TZERO as the one model of emission time, but only d-spacing and 2π / d took it off, and nothing said so.

| option | why not |
| --- | --- |
| Take TZERO off on every axis | It is a term of a fit, differs from pixel to pixel, and monitors have none. It would also change the bins of stored runs. |
| Shift times as they are saved | A wrong value could never be corrected, and a reduction could not try another. |
| A key of the part `instrument` | A part is replaced whole, so a program that sets `moderator_distance` would clear it unawares. |
| A formula of the wavelength, as Mantid has for some moderators | It needs an iteration for each event, and a language. A direct spectrometer has one delay for each incident energy. |
| **One number, in a part of its own** | Chosen. |

As a part, it changes at a pulse, is saved in the log and can be tried by a reduction, all with no new record. Older programs know no such part, so it is refused until format level 4.
Without it each formula subtracts or adds 0, so old runs recount bit for bit.

**TZERO replaces the delay, and does not add to it.** A calibration is fitted to the times as sent. Somebody who reads the new note and copies their TZERO into the key would otherwise take it off twice, and spoil the one axis that was right.

**The band goes by it too.** Otherwise the wavelengths at which counts end would differ from those at which their divisor does. So the plan of flights has it, for the longest lag. Its hash is in stored ledgers, so a plan without a delay keeps the hash that it had.

**The quick binner stays in use.** It needs values in proportion to the time, so one pass shifts a block's times for all binners, into the arrays that unwrapping already feeds them by. Its bounds on rounding hold unchanged. An instrument without a delay does not make that pass.

**Tests.** `test_emission_delay.py`, the fold against the recount in `reduction_test.cpp`, and the divisor in `even_scatterer_test.cpp`.

# A killed readout's one packet from far ahead was not declared lost

**Found by.** It was a known limit of [the spool](../spool.md).

**How it shows.** A readout at pulse 10 takes a packet of pulse 30, and is killed before that is saved or spooled. Its next life goes on from pulse 10, and pulse 30 is live without that packet.

**Cause.** The next life declares as many pulses lost as packets have ever been ahead. Nothing that outlasts the kill tells of this one.

**Failed attempts.**

| the loss always reaches | result |
| --- | --- |
| 32 pulses further | The test's packet is declared, but one from further ahead would not be. Every crash loses 31 good pulses more than `ACrashCostsOnlyThePulsesAroundIt` allows, and `AStormOfLives` fails too. |
| As far as a source may have open pulses | Ingest refuses such a declaration as wild, so the source is stuck after a crash. Twelve other tests of spools fail. |

**Rejected by argument.**

| design | why not |
| --- | --- |
| Sync the pulse, or note it in a mapped page, before taking such a packet. | The packet may also be in the socket's buffer, or come while the readout is dead. No record of the library's can know of that one. |
| Extend the loss to where timing stands when the next life joins. | After a crash in an outage, all that the next life has spooled would be lost too. |
| Hold the batch until timing has passed its moment. | A program that plays timing and a bank from one thread, and flushes the bank first, would wait for ever. |
| Give sources of events the clock meetings that sensors have. | Not needed. Only an upper bound is wanted, and the parcel's age gives one on the ingest's own clock. |

**Fix.** In real time no packet is of a pulse that is still to come. So the batch that declares the loss says when it was taken, and ingest extends the loss to the latest pulse that can have been under way then
(`src/pipeline/ingest/placing/crash_losses.cpp`). It finds that as it does for a reading, in the log if need be. Beyond timing's last date it counts on at the beam's rate, so it waits for nothing. Damage within a spool gets the same.
No format changed: an ingest of 0.4.0 ignores the moment, and the record only has a longer gap.

**The learnt reach stays.** The plan was to delete it. But a test bench may play pulses at any pace, and then the clock bounds nothing. The learnt reach is all that such a source has.
The first form trusted only pulses whose stated times were sure, and so did nothing for a timing system on TAI. It now also trusts pulses that are given at the beam's pace.

**Cost.** A readout that lags the beam loses that lag at each crash, though most of those pulses may be whole.

**Test.** `ALaggingReadout` in `tests/source/spooling_test.cpp`. It replaces the test that was expected to fail, which had no timing, and so sent a packet of a pulse that had not begun. The packet is as far ahead, and the loss must now also be short.

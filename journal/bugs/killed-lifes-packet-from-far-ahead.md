# A killed readout's one packet from far ahead is not declared lost

**Found by.** It is a known limit of [the spool](../spool.md).

**How it shows.** A readout at pulse 10 takes a packet of pulse 30, and is killed before that is saved or spooled. Its next life goes on from pulse 10, and pulse 30 is live without that packet.

**Cause.** The next life declares as many pulses lost as packets have ever been ahead. Nothing that outlasts the kill tells of this one.

**Failed attempts.**

| the loss always reaches | result |
| --- | --- |
| 32 pulses further | The test's packet is declared, but one from further ahead would not be. Every crash loses 31 good pulses more than `ACrashCostsOnlyThePulsesAroundIt` allows, and `AStormOfLives` fails too. |
| As far as a source may have open pulses | Ingest refuses such a declaration as wild, so the source is stuck after a crash. Twelve other tests of spools fail. |

**Not tried.** Syncing the pulse before taking such a packet only shortens the time at risk, since the kill may come during the sync. It would also make a healthy source wait for a stalled disk.
In real time no packet is of a pulse that is still to come. So the loss could reach to the pulse that was under way when the next life began. That needs a source of events to be dated as a sensor is.

**Test.** `Spooling.OpenBugAKilledLifesOnePacketFromFarAheadIsDeclared` is expected to fail.

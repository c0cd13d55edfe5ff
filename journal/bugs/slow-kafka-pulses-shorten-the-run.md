# Kafka pulses that were slower than described went unreported

**Found by** Independent test of the connectors against other facilities' public reports, by a model.

**How it showed** At 50 Hz for 60, a run of 6 s had 5.00 s, with no report.

**Cause** The rate was tested only for being too fast, and only by over 6%.

**Fix** It is measured both ways over up to 1,024 pulses. Being off by a period and 0.5% is reported and noted in the run.

**On the way** Rerunning the [case of pulses that come twice as fast](bridge-merges-pulses.md) gave 26 µAh for 35, also before this change. It had passed because of its report.
With jitter, two pulses half a period apart looked like two producers' times for one. Times that far apart now count as two pulses.

**Cost** The seconds are still pulses over `pulse_hz`, which is what every part of Halvard means by them, so the remedy is to mend the description. Refusing such pulses would lose right counts and charge.
A step's result depends on this rule, so the cursor's format is 4, which older bridges refuse. A step of format 3 is finished by its own rules.

**Test** `Assembler.ReportsARateThatIsOffEitherWayButNotDriftJitterOrATrip`, and `Assembler.KeepsAllChargeOfJitteringPulsesThatComeTwiceAsFast`.

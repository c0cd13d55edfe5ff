# Two producers of pu00 doubled each pulse's charge

**Found by** Independent test of the Kafka bridge, by a model, from reading.

**How it showed** On real processes, with two pu00s 2 ms apart for each pulse, a run of 25 µAh had 50.

**Cause** To keep the charge of pulses that come faster than `pulse_hz`, pu00s over 1 ms apart were taken for different
pulses, and added. 8c0f843 took the greatest.

**Fix** They are added only if their spacing goes on evenly into the pulse before or after, as that of fast pulses does.
Two producers' times leave the neighbours a period away. Telling producers by `source_name` was passed over, since a
spare producer may use the same one.

At first the pulse before was measured from its start. That doubled one pulse's charge after a message that the earlier
producer missed, if the two differed by over a quarter of a period. It is now measured from last pu00 to last pu00, which
a missed message can only lengthen.

**Cost** The bridge's cursor gains a last field.

**Tests** `Assembler.CountsAPulsesChargeOnceThoughTwoProducersTimesDiffer` and `CountsAPulsesChargeOnceBesideOneThatAProducerMissed`.

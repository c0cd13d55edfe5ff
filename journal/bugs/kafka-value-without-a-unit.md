# A Kafka value without a unit was never doubted

**Found by** Review of the manual's own limits, by a model.

**How it showed** A sensor that was described in K gave 300, and later a first un00 said mK. The 300 K stood, and nothing was reported.

**Cause** A first unit was treated as a change of unit, which says nothing against earlier values.

**Fix** A first unit that is not the described one is reported, and noted in the run that is going on. Saved readings cannot be changed.

**Reclassified, not fixed.** It is one of the promises' assumptions. If no un00 comes, or a PV has no unit, 300 mK and 300 K are the same message, and only the description says which is meant.
Giving such a sensor no value would shut out every forwarder that sends no un00.

**Test** `Readings.WithoutAUnitAreDoubtedOnceKafkaStatesAnother`. `Assumed.AValueInAnotherUnitIsIdenticalToOneInTheDescribedUnit` shows the rest.

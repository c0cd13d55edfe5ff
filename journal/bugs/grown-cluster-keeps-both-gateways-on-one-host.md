# A cluster that began on one host kept both gateways there

**Found by.** An independent test of the operator's procedures, by a model.

**How it showed.** One host grew to three, and the status was clean. When the first was lost, no gateway answered.

**Cause.** A gateway moved only when its host was drained or left.

**Fix.** The second of a pair that shares a host or a rack moves as soon as there is another.

**Cost.** Its address changes then, which may be at the first start after an upgrade.

**Test.** `APairOfGatewaysPartsWhenThereIsAnotherHostOrRack`.

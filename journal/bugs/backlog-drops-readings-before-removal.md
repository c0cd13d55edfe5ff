# A removed sensor's earlier readings were refused

**Found by.** Independent test of runs, as a lead, and then of the clients and connectors, each by a model.

**How it showed.** A sensor's removal was planned while the Kafka bridge was down. The next bridge read the
backlog, and 38 of 50 readings from before the removal were in no frame.

**Cause.** Ingest judged every reading by the present description. A source that was behind lost the rest of the
batch too.

**Fix.** The revision lists the last 1,024 sensors that were removed or moved, each with its pulse. Readings
from before that pulse are saved. The refusal of a later one names its pulse, and the bridge leaves out only the
readings from there on.

**What is left.** A reading from before its sensor was added is saved too, since a first one may be stamped a
little early.

**Cost.** `Revision` gains a last field. Sensors that 8c0f843 removed are not in it.

**Test.** `Commands.ThatRemoveASensorLetItsEarlierReadingsBeSaved`.

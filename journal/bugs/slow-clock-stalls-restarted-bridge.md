# With a slow clock, a restarted bridge closed no more pulses

**Found by** Independent test of the clients and the Kafka bridge, by a model.

**How it showed** The bridge's clock was 60 s slow, and one partition had a message each 1.5 s. After a clean
restart no frame completed. It came with the [fix for wild times](backlog_believes_wild_times.md).

**Cause** A partition's saved time was cut back to the slow clock, so each of its messages looked wild. They
were not believed, yet each kept the partition from falling idle.

**Fix** The cut is to the last pulse if that is later. A time that other partitions have reached is believed,
and a message that is not believed keeps nothing waiting.

**Cost** Nothing.

**Test** `Pacing.ASlowClockDoesNotShutAQuietPartitionOut` and `Pacing.APartitionThatIsNotBelievedFallsIdle`.

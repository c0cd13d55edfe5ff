# A removed sensor's readings came into force for a new sensor of that name

**Found by** Independent record of clients' requests under faults, by a model.

**How it showed** A sensor in tesla was removed, and its program went on sending. It was refused until the ingests were killed.
Then 60 of 60 readings were saved and listed in complete frames. When the name was added again in mT, the last of them was in force.

**Cause** Two.

1. An ingest began with the first description, and asked the log for the present one only on meeting an unknown name. It reads timing
   from the end, and skips when it is behind, so it heard of a removal only when the settings were next restated.
2. The root let only a sensor's end outdate a reading. One from between an end and the next beginning passed to the successor, however old.
   That needs no fault: a source that is behind sends such readings after the name is known again, and they are saved.

**Fix** An ingest accepts a known name unasked only if it has left out no entry since it last saw the description. A successor
takes a reading from before it began only if that is within 60 pulses, which leaves room for the library's stamps.

**Not chosen** Asking the log for every batch would make each reading wait for it, and would still race with the change.

**Cost** After an ingest's start or a skip, the first readings wait for one read of the log, about 20 ms.

**Test** `tests/e2e/test_removed_sensors.py`. The first two fail without their fixes, and the third holds the room for stamps.

**Ended** The 60 pulses let through a reading that was sent ahead of timing, for a pulse after a planned removal, when the name was added again 60 pulses later.
A reading now [names its sensor's generation](../sensor-generations.md), and `test_a_reading_past_a_planned_removal_is_not_in_force_for_a_prompt_successor` passes.
The 60 pulses remain only for a reading that is sent after the new sensor was added, stamps its own pulse and states no unit.

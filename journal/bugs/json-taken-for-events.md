# JSON on a topic of events made the detectors not live

**Found by** An independent test of the [fix for unreadable messages](kafka-unreadable-message-stays-live.md), by a model.

**How it showed** A service wrote a status each second, indented with a tab, whose first key was `event_rate`. Each bank counted 2 of its 305 events.

**Cause** Bytes 4 to 7 were `even`, which passed for a schema of events. The bridge looked for JSON only where it saw no schema, and only in the first byte.

**Fix** It looks for JSON first, also after white space or a byte order mark.

**Test** `Dialects.JsonIsNotTakenForEventsHoweverItIsSpaced`.

# An ingest that returned retired a source that had been brought back

**Found by** An independent test of cut links, by a model.

**How it showed** One of three hosts was cut off while a bank was retired and brought back. When it returned in mid-run, the bank's program failed with "the source has been retired".
The run had 13,800 of that bank's 102,000 events, and a gap to its end.

**Cause** Every ingest signs retired sources off as it reads timing's records. The one that returned read the old record, and its order did not say which makeup it came from.

**Fix** The order names its makeup, and each stream's state keeps the latest makeup of any of its writers. An order from an earlier one does nothing.
If the later makeup lacks the source too, the ingest that started with it signs the source off itself.

**Not enough** Comparing with the writer's own makeup, as the report proposed. The ingest that returns may take the stream over, and then it is the writer.

**Cost** One byte in each entry's state, once banks or sources have changed. Writing it always took `UnheardRefusals` over its limit of 255 bytes.

**Test** `ASourceThatWasBroughtBack.IsNotRetiredByAnIngestThatHearsLateOfItsRetirement`.

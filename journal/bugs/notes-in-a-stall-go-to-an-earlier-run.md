# In a stall, the bridge's notes went to the run in which the stall began

**Found by** An independent test of the Kafka bridge, by a model.

**How it showed** One producer stalled in run 1. Thirty events that were left out 3 s into run 2 were tallied in run 1. So were the notes that run 2 might have repeats, and its own record was clean.

**Cause** An omission was tallied at its source's watermark, and one silent partition holds that back for every detector.

**Fix** The bridge's batch names the omission's pulse, and the ingest records it there if that is open. The pulse gets an open entry, so a worker that resumes from a barrier reads the record again.
A pulse that is not numbered yet is not named, as the next bridge would take its open entry for another program's. The last numbered one stands in.

**Not chosen** Holding the note until the watermark arrives. The cursor would have to keep every such note across a restart.

**Cost** A batch has one more byte.

**Test** `test_what_is_left_out_in_a_stall_is_noted_in_its_own_run`.

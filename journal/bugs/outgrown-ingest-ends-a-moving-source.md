# An ingest that was yet to be replaced ended a new source that moved to it

**Found by** `test_an_ingest_that_is_yet_to_be_replaced_turns_no_new_source_away`, in 3 of 20 runs with event loops held back by up to 120 ms.

**How it showed** A reload added a source, which joined at the ingest that had been replaced. That ingest was late once, so the source moved to the other, and failed with
"small has no source 'rear'". It dropped the events that had not been acknowledged. Nothing that was saved was lost.

**Cause** An ingest that knows itself outgrown closes the link of a source that it would refuse. It made an exception for sources that had already joined, so that a retired one learns which batches were saved.

**Fix** The exception is gone. A retired source learns that from an ingest that is up to date.

**Left** An ingest that cannot read the log does not know that it is outgrown, and still refuses.

**Test** The same test now also pauses the newer ingest after the sources have joined.

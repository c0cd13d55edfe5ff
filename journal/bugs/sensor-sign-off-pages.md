# A sensor source's clean sign-off raised a page

**Found by** Independent test of the core under faults, by a model.

**How it showed** In 11 of 100 sign-offs on a busy machine, `status` said that a batch was refused, and the
counter behind `HalvardEventsRefused` rose. All of the program's batches were saved.

**Cause** The library went on closing windows while its sign-off was unanswered. Ingest refused those
watermarks, since the life was over.

**Fix** The library sends no batch of its own behind a sign-off.

**Cost** Nothing.

**Test** `ASensorSource.SendsNothingBehindItsSignOff`.

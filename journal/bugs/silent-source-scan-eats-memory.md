# While one source was silent, every run cost each root and gateway 9 MB

**Found by** Independent test of a record of clients' requests, by a model.

**How it showed** With 1 M bins and a silent monitor, 120 short runs made both roots and both gateways grow by 1.1 GB each.

**Cause** A run cannot finish while it lacks a source. Its totals stayed in the form that is quick to add to, which
takes 9 bytes a bin in each page that has a count over 255.

**Fix** Only the four runs that were last added to are kept so. The others are packed as in a checkpoint, and unpacked
when their corrections come.

**What is left** A waiting run still costs its packed size: about 2 bytes an event while it is sparse, and a few bits a
bin once it is dense. Only the limit of incomplete windows bounds their number. To hold nothing, roots and gateways would
have to add such a run up again from the frame stream, which was not built.

**Cost** With over four unfinished runs, each new one has an old one packed on the main thread.

**Test** `RunTotals.OfManyWaitingRunsTakeLittleMemoryAndStayExact`. It took 948 MB before.

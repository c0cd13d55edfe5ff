# After a long outage, a true backlog was refused as wild

**Found by.** An independent test, by a model. The case was rebuilt from a short description.

**How it showed.** A source's IDs leap by over 10 s, as after a restart or a full spool during an outage. If it
reached the cluster before timing's backlog did, its batches were refused.

**Cause.** Timing that moved without reaching the ID, or stood for 3 s, was taken to prove it wild. But timing was
itself behind.

**Fix.** Ingest keeps how much time timing's pulses have not accounted for since it last ran steadily. An ID within
that waits, as does any while timing is catching up. An ingest that has just started goes by the last pulse's time,
and waits if there is none.

**Cost.** A wild ID in that range holds its source until timing has run steadily for 3 s.

**Test.** `Admission.ALeapThatAnOutageExplainsWaitsForTimingsBacklog`, in `tests/ingest/admission_test.cpp`.

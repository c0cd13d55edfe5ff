# Readings taken during an outage were put at its first pulse

Filed as `sources/readings_in_an_outage`.

**Found by.** Independent tests of sources and of clients' histories, by models. Their scripts were
`readings_in_an_outage`, `readings_refused_after_outage` and `readings-stamped-early`.

**How it showed.** In a 6 s pause of the log, 61 readings landed in one frame of 0.1 s, and the next 60 complete
frames had a value from the future. A source of 10,000 readings a second had a third refused, as one pulse passed its
limit.

**Cause.** The library guessed a reading's pulse from the last tick, however old, went no further than that tick's
window, and never stamped again.

**Fix.** A reading keeps the moment at which it was given. It waits, with the watermark, until a tick has placed that
moment. Ticks are dated from each other by timing's own times or by their pulses, so a backlog of ticks is not taken
for the present. Merely lifting the cap would invent pulses while timing stands.

**Cost.** While timing is silent, readings have no outcome. A flush or a sign-off then takes 5 s. A window is closed
as it ends, and no longer half a period before. Ticks and spooled records gained fields.

**Test.** `Stamps.HoldThroughAPauseOfTheLog`, `HoldWhileTimingAloneIsCutOffOrDead` and
`OfABusySourceDoNotCrowdOnePulseInAnOutage`, in `tests/source/stamping_test.cpp`.

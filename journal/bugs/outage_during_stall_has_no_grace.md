# An outage that the bridge did not see counted as silence

Filed as `connectors/outage_during_stall_has_no_grace`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** The log and the brokers were away together for 47 s. A producer that came back 8 s after
the brokers had 32,970 of its 35,400 events made late.

**Cause.** The bridge was waiting for the log, so it never saw the brokers fail. It went on with the time
since each partition's last message.

**Fix.** An absence of over 2 s is not counted as silence. The brokers may have been down for all of it, so
producers get as long as their backoff can then be: one and a half times the absence, up to 10 s. That now
holds for topics of readings too.

Holding every pulse for that long was rejected, since a bridge whose every step is slow would never close one.
Only pulses from after the absence began are held.

**Cost.** After the bridge is held up for over 2 s, frames wait for 3 to 10 s more.

**Since then.** [Only data closes a pulse](../kafka-producers.md), so that rule and its cost are gone.

**Test.** `test_an_outage_of_both_the_log_and_the_brokers_makes_no_event_late`.

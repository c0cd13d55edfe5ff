# A reading at a window's edge can be in the wrong window if pulses' times are slightly off

**Found by.** It is an assumption of [placing readings](../placing-readings.md).

**How it shows.** Pulses' times are 10 ms late, and each is given as it ends. Readings from a window's first 3 ms are listed in the window before, with no mark.

**Cause.** A pulse's time is believed if it is within a period of when it was given.

**Failed attempt.** Such a pulse was dated anywhere from a period before it was given, or from its own time if that is earlier. That marked the test's readings.
But readings are listed at their latest pulse. So a timing program with right times, which gives each pulse as it begins, would have every reading a pulse late, and mostly with no mark. That is the wrong slice, in plain use.
In the simulator a sensor also closed its windows after 18 ms, where 6 ms is the limit, and failed its test of failover. Two tests of marks found ranges a pulse wider than they allow.

**Why it has no fix.** A pulse whose time is 10 ms late, and which is given as it ends, sends the same bytes at the same moment as one that truly began 10 ms later. No rule gives both the right pulse.

**Reclassified, not fixed.** It is now one of the promises' assumptions. `Assumed.APulsesTimeThatIsSlightlyLateIsIdenticalToALaterPulses` plays both, and finds the same entries at the same times.

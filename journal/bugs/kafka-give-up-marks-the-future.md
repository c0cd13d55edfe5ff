# Giving up a hole marked as much of the future as had been waited

**Fixed.** A producer left a partition, dropped one message and went on sending. When the wait was ended at pulse 680, the gap reached to pulse 1,153, into the next run.

`Roster::follow` estimates a given-up producer's present as the time that it has reached plus its silence. It first raised that time to the latest message, so the wait counted twice. Now what it has sent beyond the hole is taken off the silence.

The pulses between the hole and the give-up are still not live, although their messages came.

Test: `Producing.GivingUpAHoleMarksNoLaterPulses`.

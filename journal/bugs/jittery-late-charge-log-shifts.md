# A charge log that was stamped late and unevenly was still shifted

**Found by** Independent test of the fixes to files and clients, by a model.

**How it showed** Stamps 10 to 15 ms late at 60 Hz gave 359 uAh for 480.

**Cause** [The first fix](late-charge-log-shifts-charge.md) wanted all stamps to be off by the same time.

**Fix** A log goes by order if it has a value for each pulse, and each stamp lies within its own pulse's
period.

**Cost** Nothing.

**Test** `test_each_pulse_gets_its_own_charge_once`.

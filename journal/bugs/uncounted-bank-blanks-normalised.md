# A bank that a histogram did not count emptied its normalised sum

**Found by** an independent test of reduction, by a model. An independent test of curves, by a model, found the second case.

**How it showed.** A histogram counted only bank a, in groups, and bank b was off. The CSV file of its one row had no normalised value.
And a cell that joined two slices, of which the monitor had missed one, had twice the true rate.

**Cause.** A cell's divisor was worked out by two routines, for histograms with slices and without. Both compared all banks that have rows in the cell, counted or not.
The first also added a 0 for a monitor that had seen nothing, as if it had counted nothing.

**Fix.** One routine, `slices_joined`, says which slices of which counted banks a cell has. A monitor that was away for a slice with beam spoils the cell's divisor.
Banks' charges are now compared to a part in a billion there too, since corrections add them in different orders.

**Tests.** `test_a_bank_that_is_not_counted_takes_no_rate_away` and `test_slices_are_not_joined_by_a_monitor_that_missed_one`.

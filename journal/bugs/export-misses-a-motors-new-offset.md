# An export missed a motor's new offset

**Found by.** An independent test of scientific answers, by a model.

**How it showed.** Half of a run was binned at 20° and half at 40°, and its file had the bank at 20° throughout. A motor that was added or removed during a run was missed likewise, or applied from the start.

**Cause.** Every reading was converted by the run's first description, and a change of a sensor was no change of a bank.

**Fix.** A bank's log is joined from the run's stretches, each by its own motors. A stretch lists the banks whose motors it describes differently.

**Failed attempt.** At first it listed them at the recorded positions, which lag. An independent test of the fix, by a model, zeroed a motor at rest, and found its bank at 40° and not 20°. They now go by readings.

**Test.** `test_a_bank_whose_motor_is_zeroed_is_listed_where_it_stays` and `test_a_banks_log_follows_a_change_of_its_motor`.

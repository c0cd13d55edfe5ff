# An export stated a stale goniometer, band and incident energy

**Found by.** An independent test of scientific answers, by a model.

**How it showed.** If the motors arrived just before a run, its first pulses had the previous run's values. A sweep from 55° to 144° was stated as 55°, and `draft` and `replay` took it for that.

**Cause.** The history had the recorded positions, which lag. Only banks were corrected by readings.

**Fix.** Each stretch's keys go by its motors' first readings. It has `lagging_pulses` and `motor_logs` where they may not hold. `draft` and `replay` take a move in those logs for a change during the run.

**Failed attempt.** At first a replay took the new logs for sensors, and refused a sensor called `omega` as ambiguous.

**Weighed, and not built.** A stretch for each reading would give a sweep thousands of groups. Leaving the key out would lose a long rest's value because of the move at its end.

**Cost.** Files that were written earlier have no such marks. Export those runs again.

**Test.** The first two of `tests/nexus/test_exported_motors.py`.

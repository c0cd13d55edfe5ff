# A monitor's clock 0.3 ms off doubled a replay's pulses

Filed as `inputs/monitor-clock-doubles-pulses`.

**Found by.** An independent test of inputs that other software has misread, by a model.

**How it showed.** 120 pulses became 240, and the monitor escaped the vetoes.

**Cause.** Times were one pulse only within 100 us. A charge log's times of single precision could add false
pulses in the same way.

**Fix.** Times within a quarter of the instrument's period are one pulse. Pulses that then do not keep its
rate are refused.

**Cost.** None.

**Test.** `test_a_monitors_clock_may_differ_a_little`, in `tests/nexus/test_pulse_reading.py`.

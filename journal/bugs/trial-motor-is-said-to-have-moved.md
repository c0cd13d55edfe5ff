# A sensor that a reduction made a motor was said to have moved

Found by an independent test of curves and reductions, by a model. A sensor read 2.0 m throughout, and a reduction let it drive `shift`. Its I(Q) was refused because a motor had moved.

A reduction kept the extremes of only those sensors that were motors when the run was counted. With no extremes, the gateway had to assume a move. The planner now takes the same list of sensors that the sieve uses to place the pulses.

Looking for the same mistake showed that a motor's `offset` or `banks` could differ between two runs with no note, since all parts of sensors were passed over. Motors are now compared by what they do, and positions within the tolerance.

A reduction that was saved before this must be replaced to gain the extremes.

Test: `test_a_sensor_that_a_reduction_makes_a_motor_stands_where_it_was_read`.

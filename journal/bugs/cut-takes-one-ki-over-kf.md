# Joined bins of energy all got the ki / kf of their middle

Found by an independent test of curves and reductions, by a model. A cut through S(Q, E) read 100 for 226.

The bins were joined first, and the factor was taken at the cell's centre. The counts are now gathered a second time with no bins of energy joined, and each is weighed before the sum, with the square of its weight in the variance.
Each run uses its own fixed energy, where all used to take the sample's. A reference is not weighed, so single bins are as before.

The first thought was to let a cell be NaN if any of its bins lies above the incident energy. But an axis often ends there, and every cut would have had no value. Empty bins of that kind are passed over.

It costs one more copy of the rectangle, which counts towards a curve's limit on cells.

Test: `test_each_bin_of_energy_has_its_own_ki_over_kf_before_they_are_joined`.

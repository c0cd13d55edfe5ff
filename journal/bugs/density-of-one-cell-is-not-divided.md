# A density was not divided by the width that its unit named

Found by an independent test of curves and reductions, by a model. One cell of a map, 0.5 Å wide, read 169 per Å for 338.

The factors were worked out on the histogram's axes, and the unit on the curve's, after a cut had lost one. The division now comes last, on the axes that the unit names.
That also mends `density` with `angle`, which nobody had reported: it was divided by widths in wavelength, and labelled per unit of Qz.

Test: `test_a_density_is_divided_by_the_widths_that_its_unit_names`.

# A bank without a pixel height gave I(Q) counts but no solid angle

**Found by.** An independent test of curves, by a model.

**How it showed.** One of two arcs had no `pixel_height`, and every cell had 40 /sr for 20.

**Cause.** Only a bank's numbers of rows and columns were checked, and not the solid angle that came of them.

**Fix.** A curve with `incident` is refused if any pixel that it counts has no solid angle. That also covers tables in one plane, and pixels at one place.

**Test.** `test_a_bank_whose_pixels_have_no_height_is_refused_a_solid_angle`.

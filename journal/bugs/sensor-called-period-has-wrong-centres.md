# A curve along a sensor called `period` had wrong centres

**Found by.** An independent test of scientific answers, by a model.

**How it showed.** Python gave 0, 0.5, 0.5 and 0.5 for four even bins from 0 to 1. The page gave a sensor called `energy` the unit meV.

**Cause.** A curve's header had only each axis's name, which clients took for its quantity.

**Fix.** The header has `quantity` too. Centres, units, scipp's names and the formats that the page offers go by that.

**Test.** `test_a_sensor_called_period_has_the_centres_of_any_sensor`, and the last of `web/tests/drawing.test.ts`.

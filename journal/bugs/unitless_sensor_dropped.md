# A sensor added with no unit was unknown to the bridge

Filed as `connectors/unitless_sensor_dropped`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A sensor with only a `name` was added by `halvard reload`. A bridge that started afterwards
passed over all its readings, with no report.

**Cause.** Such a part's keys are one newline. `client.toml` had that as a string of several lines, of which
TOML drops the first newline, and empty keys mean that the sensor is removed. `replay` and the generator read
the same list.

**Fix.** Halvard's own TOML files have strings of one line, with escapes.

**Cost.** None. `client.toml` is written again at each start and reload.

**Test.** `ToToml.TextIsReadBackAsItWas`.

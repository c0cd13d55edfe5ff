# Under a band, a slice in which the beam starts or stops has the wrong charge

This is open.

**Seen.** Neutrons fly for two periods, and the beam comes on for the last 15 pulses of a sensor's slice. The slice has 15 pulses' charge and 13 pulses' neutrons,
so it reads 13% low. Nothing in the answer says so.

**Cause.** An event's slice goes by its stamp, or for a period by when it passed the flipper. Charge goes by its own pulse. The error is the flight over the slice's
time with beam, and arises only if the beam differs between the slice's two ends. A trip, a veto, a pause or a gate that lies across an edge does that. One
within a slice does not. A flipper's edges are so many that they cancel, unless the beam varies in step with it.

A run's two ends are the same kind. A run whose gate never opened had one count and no charge.

| option | why not yet |
| --- | --- |
| Slice by the pulse that made the neutron, as filters do. | It is exact. But each frame would need the readings of the 64 IDs before it, and a window's fold up to 70 slices instead of 6. It would be wrong for periods. |
| Move the charge by the flight. | The flight differs by wavelength and pixel, so it only shrinks the error. Windows do not have earlier pulses' charges either. |
| Give such a slice no rate. | Every pulse's charge differs a little, so it needs a threshold, and those earlier charges too. |

Meanwhile a reduction with `--where` or `--seconds` is exact, and a monitor's counts take out the part of the flight up to the monitor.

**Tests.** `test_a_slice_in_which_the_beam_starts_has_the_right_rate_or_none`, and `test_a_filter_has_the_exact_rate_though_the_beam_starts_within_it`, which passes.

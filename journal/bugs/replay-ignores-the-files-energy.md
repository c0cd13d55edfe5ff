# A replay binned an export by another energy, crystal or place

**Found by** Independent test of the connectors against faults that other facilities have reported, by a model.

**How it showed** An elastic line that was counted at 50 meV lay at 60 meV of transfer, once the instrument had gone on to 70 meV. Reading showed that
a monitor's flight path, and a pixel's side of the beam, were not compared either.

**Cause** Only the band's start and stride, and pixels' distances and scattering angles, were compared.

**Fix** Every value that an export states of the band, the energy and the crystal is compared with the instrument's, and between the run's stretches.
What follows a motor's log is exempt. A value that only the instrument has is noted. An export's monitors and pixels' directions are compared too.
Other facilities' files often give no azimuth, so their pixels still go by the scattering angle alone.

**Cost** A replay under a refined energy or UB matrix needs `--ignore-places`.

**Tests** `test_another_energy_crystal_or_place_is_refused` and `test_an_energy_that_changes_during_the_run_is_refused` in `tests/nexus/test_replayed_state.py`.

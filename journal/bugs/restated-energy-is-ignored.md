# A trial energy equal to the facility file's was ignored

**Found by.** A lead from an independent test of scientific answers, by a model.

**How it showed.** The file said 20 meV and the motor stood at 30. A reduction with 20 was accepted, and binned by 30. A command was accepted likewise.

**Cause.** Only a value that differed from the described one counted as set.

**Fix.** Giving the part `energy` counts as setting it, unless the motor's own part is given with it.

**Weighed, and not built.** The same rule for a band or a goniometer would refuse valid changes. Those parts are replaced whole, so they must repeat the driven key to change another. The manual says that it goes on following its motor.

**Test.** `test_the_files_own_energy_is_refused_while_its_motor_is_elsewhere`.

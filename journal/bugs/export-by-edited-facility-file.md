# Exports and recounts used another description than the run's own

**Found by.** Independent tests, by a model. The cases were rebuilt from short
descriptions. The second was `export-takes-other-clusters-geometry`.

**How it showed.** An export took the banks' places from a facility file that had been edited since, or from
the cluster at hand when `--archive` named another cluster's archive.

**Cause.** A run's settings hold only the changes since the instrument's first description. That was taken
from whatever `--cluster` named.

**Fix.** It is taken from the archives that are given, or asked of the archivers if `--cluster` is a facility
file. Archives that describe the instrument differently are refused.

**Cost.** One more request, where `--cluster` is a facility file.

**Test.** `test_an_archive_is_read_under_its_own_description`, in `tests/e2e/test_restores.py`, and
`tests/archive/test_several_archivers.py`.

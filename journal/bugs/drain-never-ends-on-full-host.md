# The drain of a host with a full file system never ended

**Found by.** An independent test of the operator's procedures, by a model.

**How it showed.** `drain --host` said that streams were being copied for as long as another program kept the host's
data directory full.

**Cause.** The host could not save the new places of the processes, so its archiver stayed on duty. The command did not
look at which places the host had.

**Fix.** After 20 s the command asks the host for its places. If they lack its drain, it fails with the likely cause and
the two ways on. A host does not act on places that it cannot save, since it would forget them at a restart.

**Cost.** None.

**Test.** `test_a_drain_ends_with_advice_if_the_host_cannot_save_its_places`.

# A host whose file system is full cannot be drained (open)

**Found by.** An independent test of the operator's procedures, by a model. There the drain [never ended](drain-never-ends-on-full-host.md).

**How it shows.** `drain --host` fails after 20 s. It advises making room, or stopping the host and treating it as lost.

**Cause.** A host does not act on new places of the processes that it cannot save, since it would forget them at a restart.

**Tried.** Only the advice was added.

**Test.** `test_a_host_that_cannot_save_its_places_is_drained`, which is expected to fail. To need no mount, it puts a directory in the file's place.

# A repaired host could not be put back

**Found by** Independent test of the operator's procedures, by a model.

**How it showed** A host was taken out of the file, repaired, and put back. Its `halvard up` exited, saying that it had been replaced.

**Cause** The fix of `replaced-host-boots-first` took an unchanged file for a stale one. But the file that adds a host again
is the one that it had.

**Fix** A host that has been left out stays up and runs nothing. A reload reaches it only if the operator's file names it, and it then
starts from the others' places.

**Cost** The `halvard up` of a replaced host must be stopped by hand.

**Test** `test_a_repaired_host_is_put_back_with_the_directory_that_it_had`.

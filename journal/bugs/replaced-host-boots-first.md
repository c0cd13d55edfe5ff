# A replaced host that booted before the others stayed as a double

**Found by.** An independent test of the changes to hosts and the archive, by a model.

**How it showed.** After a power cut, a host that had been replaced booted first, with its old file. It ran
doubles of its successor's processes, and `status` did not name it. No loss was seen.

**Cause.** `halvard up` asked whether it had been replaced only before its start, when nobody answered.

**Fix.** It also judges by the first answer that it gets from each host later, until it is reloaded. It then
ends its processes. It used to exit too: see `repaired-host-cannot-return`.

**Cost.** The doubles run until its turn of questions, one host every 2 s, reaches a host that is up.

**Test.** `test_a_replaced_host_that_starts_before_the_others_ends_its_processes`.

# Two hosts that were left out of the file lost their archives

**Found by.** An independent test of the operator's procedures, by a model.

**How it showed.** Of five running hosts, the file named three by mistake, and `reload --all` took it. After the right file was back, all that the
two had kept was in no archive. The files lay intact in directories that no process opened.

**Cause.** Their log nodes and archivers went to empty successors at once, and a host that returned was given new numbers.

**Fix.** The places remember which host a log node left, and that host gets it back with its archiver, unless a new host works under that number.
The first host to read a file that drops two working, undrained hosts refuses it.

**Cost.** A key `left` in the places. Replacing two running hosts in one change now takes two changes, or a drain.
A host that returns beside its replacement gets new numbers, and [keeps its archive](returning-hosts-miss-their-archivers.md).

**Test.** `HostsThatReturnGetTheNumbersOfTheirDirectories` and `test_two_hosts_are_not_dropped_while_they_work_and_bring_their_data_back`.

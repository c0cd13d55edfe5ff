# Corrections after 180 s of silence take over 5 s (open)

**Found by** `tests/e2e/recovery_bench.py powder --rate 1M silence:180`, run by a model.

**How it showed** The last correction came after 31 s, where c06fc0c once took 3.8 s.

**Cause** Not found. With the data in memory, at a load of about 50 on 32 cores, the backlog was saved after 21.5 s and
complete 0.1 s later, with no takeover. So the time goes in saving it, and not in the tree or on the disk. That agrees with
[a log node's cost for each entry](../backlog-of-small-batches.md), which grew with the third copy and the second archiver.

**Tried** That run, after the fixes of [the overload](overload-feeds-itself.md). An earlier one on disk, at a load of 160,
was not live after 300 s. Its logs gave no cause. The shared disk was later found full, which holds sources back, but we do not know that
it was full then. A backlog that is saved slowly now goes as pieces, which cost more CPU, so a machine that is very short of cores may
take longer than before. No quiet machine was to be had for a comparison.

**Test** That benchmark.

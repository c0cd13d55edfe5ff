# A drained host stayed idle while two others held three copies

Filed as `hosts/drained-and-lost-host-doubles-copies`.

**Found by** Independent test of changes of hosts, by a model.

**How it showed** One of four hosts was drained, and another died and was taken out. One host then had two
etcd members and two log copies, under a clean status.

**Cause** That three hosts are left was checked only when a drain was ordered.

**Fix** Placement gives drained hosts work again until three have some. `drain --host` says so if it is still
waiting.

**Cost** The drain must be ordered again once a host has been added.

**Test** `Moves.ADrainedHostWorksAgainWhenOnlyTwoOthersAreLeft`.

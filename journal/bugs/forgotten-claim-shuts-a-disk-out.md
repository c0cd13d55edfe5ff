# A takeover that only one disk had heard of made that disk a stranger

**Found by** Long runs of the log's simulation at 33fb757: seeds 3407556, 3427880 and 3126403.

**How it showed** A node refused its own disk, for "a writer that this cluster never had". In the first seed, two
disks spoke against each other after etcd was emptied again, and no log node started.

**Cause** A writer had claimed an epoch, and only one disk had saved that. etcd was emptied, and refounded while
that node ran on an empty or older disk. When the disk came back, its claim was unknown, or another writer's.

**Fix** A claim changes no entry, so it is no evidence of another history. Disks are weighed without their claims,
and the highest is put back on the chain that wins. A disk's claim that etcd lacks is dropped, and not only passed
over: a chain is ranked by its claim, so it would have displaced newer segments.

**On the way** In the third seed the lone disk had the writer's segment too. It may then hold entries under an epoch
that is used again, and nothing shows that they were never confirmed. Refusing it and leaving it untouched is right,
and the simulation was wrong to forbid that. It now allows it for just such a disk, which its operator then empties.
Skipping epochs at a refounding was not built: it would let that disk in, and its entries would be trimmed away.

Seed 3002998 then showed another fault of the simulation. Its readers kept starting afresh while it waited for them
to reach the end of 3,579 entries. They now read on during that wait.

**Cost** None.

**Test** `ForgottenClaims` in `tests/log/refounding_test.cpp`.

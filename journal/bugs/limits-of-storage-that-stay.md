# Limits of storage, retention and healing that stay

Independent tests by models listed these, from the journal or from reading the code. Each was looked at again and left, for the reason given. None was run again unless it says so.

## Outside what is promised

| limit | why no fix reaches it |
| --- | --- |
| With two racks, both copies may lie in one. | To require both racks would let either one's outage stop all saving. |
| With four racks or more, two that are lost together can take both copies. So can two disks that are lost before repair. | There are two copies. |
| `halvard log give-up` loses entries if a second disk has lost data too. | That is what the order is for, and the status states the risk first. |
| A stand-in archiver that is nearly full leaves old entries with one copy. | Copying them would stop all saving. |
| A clone's log disk can pass for the cluster's own, and etcd may elect a member from a fork. | Both need a cluster that was copied and run twice. |
| Clusters that a release founded on one set of credentials share an identity. | Their disks carry nothing else to tell them apart. |
| A founder may begin an empty history while a silent host has the old archive. | Waiting for every host would let one dead host stop a first start. |
| A restore of the whole cluster undoes what was saved since. | That is what it is for. |
| After a stripe is written off, its pixels are too low. | The events are gone, and the run is marked as lost. |
| Nothing is written off while a dead host is in the file, and one stale file stops expiry. | The silent host may have the copy, and the stale file may be the newer one. Doubt keeps the data. |
| Another program that takes every freed block can block a deletion. | Nothing can reserve a freed block against it. |

## Not built

| lead | what is known |
| --- | --- |
| Late events that come after their run has expired never expire. | They are safe in a supplement, and `halvard archive delete` takes them. Retention would need to record which supplement it has dealt with, or it would read every old file again at each start. |
| A run whose first events were deleted to make room gets no file, and the rest does not expire. | The command that does that fails, and says to give the order again. |
| If a supplement is moved away, the next takes its name and its place in the record. | The moved file has the only copy of the late events that were deleted since, so it must not be overwritten with the new one. |
| A stale host's `quota_gb` and `export` still act. | They delete nothing, and the status names the difference. |
| Frames were incomplete for 10.7 s, once, as the hosts of both nodes were replaced in turn. | `halvard up` had been killed on the leading root's host, so that root probably never learnt the first node's new place. Holding the first replacement back would have left no node at all. The counts were exact, and the status names a dead `halvard up`. |
| A decision of healing and an operator's order that are made at once tie, and one is lost. | Healing decides again, and a drain that was lost fails and says so. |
| `drain --host` does not check that the hosts which get the work answer. | Nothing was tried. |

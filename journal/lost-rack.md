# Replacing a lost rack

## The problem

Healing held back while a whole rack of several hosts was silent. Copies were made again all the same, but the rack's member of etcd, roots, ingests and gateways stayed missing. So the loss of a second rack stopped the cluster, however long after the first it came.

## The rule

A rack is replaced by the same decision as a host, with the same witnesses and the same time. Only the objections changed.

| objection | why |
| --- | --- |
| Fewer than three racks would be left. | Data would count as saved on two hosts of one rack. |
| It has over a third of the hosts. | The limit was a quarter, which would spare the largest of four racks unless all were equal. A third holds only if nothing else is silent. |
| The racks beside the two largest would have under a sixth of the hosts. | They take the third copy of everything, so this is twice an even load. |
| Any host is being rebooted. | The cluster is short of hosts by choice. |

I first meant to measure the room in the archives, with a new field in the roll call. But archivers copy a silent host's data after 10 s, whether it is replaced or not. Holding back for a full disk would save no byte, and would only leave etcd a member short.

## Checks

In the simulator, each of four racks is lost, replaced on time and taken back, and afterwards every role and copy outlasts any further rack.
On eight hosts as namespaces, a rack with a member of etcd was killed during a run, and once the status was clean another was. Frames went on, and the run was exact.
No rack of more than three hosts was tried. In the last seconds before a decision, every host tries each silent one, which for 120 of 480 is a great many attempts.

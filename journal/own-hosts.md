# A host for each node

## The problem

With 480 nodes on 480 hosts, 55 hosts had no node and 55 had two. A stripe's nodes run on its keepers. The first keepers were spread evenly, but the second and third followed from hashes and the ring, and so met other stripes'.

## The options

| option | verdict |
| --- | --- |
| A matching of nodes to the keepers that they have | Not built. Fourteen hosts kept no stripe at all, so it could not reach them. |
| Moving stripes in any cluster until none meet | Not built. Each takes its archive along, and hosts of 0.4.0 would compute other places. |
| **Choosing keepers that no other stripe has, in a new cluster** | Taken. The places already record first and second keepers, and every release keeps those. So it needs no format level. |

Stripes of three nodes choose first, since their third keeper follows from the other two. The rack with most free hosts goes first.
With three equal racks that was always the same one, so an instrument's first keepers crowded it, and the rule for racks moved them onto hosts that were taken. Ties now go to the rack with fewest of them.

## Figures

These are computed by `halvard check`, for twelve of `examples/powder.toml`. The mean is 759 GB a day.

| | before | after |
| --- | --- | --- |
| Hosts without a node, and with two | 55 and 55 | 0 and 0 |
| The most that a host archives of events, GB a day | 2,074 | 1,037 |
| The most with frames too | 2,721 | **3,412** |

So events meet the aim of 1.5 times the mean, and frames miss it. One instrument's frames are a single stream, estimated at 1,360 GB a day, which no placement can divide. Two instruments share a pair of gateways, and so their frames' hosts.
Eighteen hosts are over the aim for that reason, and the worst six now have a stripe as well, which is 39 MB/s in all. Archives hand old frames on as they do events, so this decides the writes, and not how full a disk gets.

A cluster that has grown to that size keeps its uneven places.

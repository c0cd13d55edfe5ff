# How many hosts a facility needs

`halvard check` listed each host's traffic, but left the operator to find a number of hosts by trial, and said nothing of cores.

## The costs

| cost | from |
| --- | --- |
| 0.003 cores for each worker | On one machine, an instrument of 200 workers took 0.8 cores at 4 M events/s and 3.0 at 40 M. The line through those starts at 0.6. |
| 0.32 cores for each million events a second | Twelve instruments at 40 M took 160 cores on 48 virtual machines, and four took 52 on 16. |
| Network and disk | The sums of the estimate for each host, placed on 16 hosts. |

The figure for one machine would be 0.06 cores, five times less. But it has no TLS and no network, and a facility has both. Over half of the higher figure is those machines' network tunnel, so real machines should need less.

## The rule

Hosts may be half used while one is away. Four instruments on 8 such machines used about 80% of their cores, and had a p99 of 645 ms. On 16 they used 40%, and had 114 to 191 ms, with pauses.
Twelve instruments then need 42 hosts of 8 cores for their cores. No run has tried that number. On 48 they kept up, but [missed the promised 250 ms](../docs/performance.md#twelve-instruments), so it says what keeps up and promises no latency.

A search over real placements would see uneven hosts too. It was not built, since each placement of hundreds of hosts takes half a second.

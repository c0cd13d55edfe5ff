# Judging real processes by their history

## The problem

A recount reads the log, so it agrees with the totals even when the log has lost an acknowledged batch.
The generator's ledger has counts but no bins, so it cannot see an event that moved. The simulator sees
both, but has no kernel, sockets, etcd or `halvard up`.

## The choice

In the tests with real processes, the sources are Python threads that keep every batch and the moment it
was acknowledged. The checker bins those with numpy, from the rule as the manual states it, and shares no
code with the product. It compares every window and every run, bin by bin. It also compares the run totals
as sampled during the faults, because a total that falls and recovers looks right at the end.

The price is rate: about 70,000 events a second. Faults at full rate are left to `halvard bench`, which
checks each frame's count and the final bins.

`tests/e2e/test_history.py` tampers with a real history in eight ways, and requires each to be caught.

## Time in tests

Promise 4 is about time, and the tests must pass on two busy cores. They keep the 5 s limit on corrections,
which leaves plenty of room. For the 250 ms limit they check the median, and leave the tail to the benchmark.

## What it found

Of the first 75 tests, 66 passed at once. Five failures had one cause that no simulation could have shown:
etcd does not replace the Unix socket that a dead member leaves behind, so no member came back from a kill,
and no cluster from a stop. The other four were files that did not exist yet.

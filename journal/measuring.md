# Measuring the wait without flattering it

## The problem

The headline figure is a p99 under faults, and there are many ways to make one look good by accident.
The benchmark was written before the cluster first ran, so that its rules could not bend to the results.

| temptation | what `halvard bench` does |
| --- | --- |
| Start the clock at a stamp in the frame. A late source then costs nothing. | It starts at the ledger's due time, which no process of the cluster has touched. |
| Take samples from the frames that came. A window that never completes then has no sample. | It walks the ledger's windows, and one with no complete frame is infinite. |
| Time one viewer. | It times every viewer that keeps reading, while slow and stuck ones disturb them. |
| Draw victims at random. With 200 workers among 261 processes, 18 faults would miss both roots in 87% of runs. | `halvard chaos` deals from a deck of role and kind, and strikes the leader where there is one. |
| Ask processes for their CPU time at the end. Killed ones then cost nothing, and etcd is left out. | It reads the kernel's clock of every process four times a second, and adds up the growth. |
| Drop the warm-up. | Its counts are checked, and its waits are printed on a line of their own. |

## One process or several

The generator, the viewers, the meter and the judge are separate commands that meet only in a directory
of JSON lines. A preset merely starts them. So the same judge serves a cluster on other machines, the
clients' cores can be told from the cluster's, and the judge is a pure function with unit tests. The
cost is a few megabytes of records a minute. No single-process version was built.

## What it showed at once

The first run of `examples/powder.toml` (20 s, 150 viewers, on a machine with a load of about 13 from
other work) was exact, with a p99 of 31.6 ms on 3.5 cores. The stages put 18 ms of that p99 in the log.

The next ran for 60 s beside a full build, at a load of 68, and printed `inf`: 3,210 of its 3,600 pulses
were in no complete frame two minutes after the load had ended. A benchmark that sampled only the frames
that came would have reported a slow run. It was a cluster that never recovered.

Pinning the whole cluster to two busy cores for 15 s reproduced it. The first guess, a deadlock in the
tree's flow control, was not the cause that we found. The counters showed 170 GB sent from the log to
nodes whose workers folded nothing: the nodes had their events, and lacked the *timing* stream. The log
had released it by age, so some 300 readers had turned to the archiver. Each asked again every second,
and the archiver still carried out every cancelled read, on the one thread that also wrote.

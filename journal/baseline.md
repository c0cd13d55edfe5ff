# The baseline

The baseline is commit `667a9c7537ffc7069664477bb38f64d86153972c`: the first on which `.ci/run` was
seen to pass as a whole. It took 13.5 minutes on 32 cores, with a partly warm compiler cache and other work
on the machine.

One run of `halvard bench quiet --viewers 1 --warm-up 0` at that commit played `examples/powder.toml` at
40 M events/s for 60 s. Other work kept the machine at a load of 25 to 47 and shared its disk, so the
benchmark was given the highest scheduling weight.

| measure | required | seen |
| --- | --- | --- |
| Window close to complete frame | under 250 ms, always | p50 20 ms, p99 140 ms, max 173 ms |
| Frames against the ledger, the recount, the workers' audit | equal | equal |
| Sent by all workers | at most 100 MB/s | 68 MB/s of deltas, and 10 MB/s of snapshots |
| A worker's private memory | under 40 MB | 5.8 MB at most |
| Cores | | 3.8 |

Four frames came out partial and were corrected within that wait. The log's stage was 94 ms of the p99.

It is a late baseline. The main job first ran, exactly, an hour and a half earlier, and recovery and a good
deal of tuning landed before every check passed at once. So a comparison with it understates what those gained.

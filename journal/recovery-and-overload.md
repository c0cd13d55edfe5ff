# Recovery and overload

## The problem

Promise 4 gives 5 s from recovery to the last correction. After 6 and 8.5 s with every process dead
at 40 M events/s it had taken 9 and 12 s, and nobody knew why. The suspects were back-offs, stand-in
storms, folding one window at a time, cold caches and the disk. Overload at four times capacity had
never been measured, and no test had cut a link between real processes.

All figures are single runs on a 32-core machine that other work kept at a load of 15 to 105, with one
shared disk. They move by a factor of two or more from run to run.

## Where the time goes

`tests/e2e/recovery_bench.py` gives two waits from a fault's end: until the backlog is saved, and until
its windows are complete. A restart's own time is included.

| instrument, events/s | fault | backlog, M events | saved after | complete after |
| --- | --- | --- | --- | --- |
| powder, 40 M | everything dead for 8.5 s, at 4.9 bytes an event | 340 | 4.5 s | 4.9 s |
| | the same, at 3.2 bytes | 340 | 3.8 s | 3.9 s |
| | the same, with a leaner log too | 340 | 2.2 s | 2.3 s |
| | everything dead for 6 s | 240 | 2.1 s | 2.3 s |
| | two log nodes paused for 8.5 s | 340 | 1.8 s | 1.8 s |
| | everything dead for 20 s | 800 | 8.1 s | **8.1 s** |
| powder, 4 M | a bank silent for 120 s | about 50 | 1.1 s | 1.1 s |
| | two log nodes paused for 60 s | 240 | 4.8 s | **5.3 s** |
| | everything dead for 60 s, at a load of 105 | 240 | 15.0 s | **15.4 s** |
| | the same, at a load of 35 | 240 | about 6 s | **about 6 s** |
| small, 1 M | a bank silent for 180 s | about 60 | 0.7 s | 0.8 s |
| | two log nodes paused for 60 s | 60 | 0.7 s | 0.8 s |
| | everything dead for 60 s, three runs | 60 | 6.0, 1.3, under 1.4 s | **6.3**, 1.4, under 1.4 s |

Repeated at 30fe226, with the log's later savings and at a load of about 15: everything dead for 8.5 and
12 s at 40 M took 3.4 and 3.8 s. At 4 M, 60 s without two log nodes took 2.7 s, and 60 s with
everything dead 3.0 s.

A pause of 60 s leaves no backlog, since another process does the work. No window waited more than
250 ms past the pause's end, for each of nine roles at 1 M events/s, and for a root, ingest, log node,
node and merger of powder at 4 M.

**Every suspect but the log was cleared.** The first frame came 0.5 to 2 s after a restart began, and
frames then followed acknowledgements within 0.5 s. The rest is saving the backlog, three times over.
Holding rebuilds back, or folding several windows at once, could gain that half second at most, so
neither was built.

The log pays for entries as well as bytes. A backlog of 60 s of powder at 0.1 M events/s, which is
40,000 nearly empty entries, took 1.5 s. In a profile of 120 s at 1 M, a quarter of the log nodes' time
went into copying entries out of the store for each reader. Serving readers from the replica's recent
entries, which was built for another reason, cut their user time in such a run from about 14 s to 5.

So the 5 s cannot hold for every backlog. Twenty seconds of 40 M events/s are 8 GB for the log to
write. The promise now says so, with the size of backlog that does fit. [A rush](rush.md) later halved the writing.

## Back-offs

Storms had faults of 3 s at most, in which no back-off grows. The lingering storms stretch everything
20 times. 320 seeds with 10,276 faults all completed within 5 s of healing.

TCP has a back-off of its own, which the simulator lacks. Between network namespaces, eight kinds of
partition that stop frames were each held for 7, 14 and 28 s, and all windows were complete 0.3 to
2.7 s after the mending. With the cap on TCP's retransmission timeout lifted, as before Linux 6.15,
and cuts of up to 20 s, it was 0.4 to 1.8 s: the protocols redial sooner than TCP retries.

## Four times capacity

`tests/e2e/overload_bench.py` throttles `small.toml`, measures its capacity with a burst, and offers
four times that. Rates are in M events/s. Each run was exact, and recovered with the throttle still on.

| limit | capacity | offered | counted meanwhile | frames, pictures | most memory, MiB |
| --- | --- | --- | --- | --- | --- |
| Syncs of 300 ms | 4.4 | 17.6 for 30 s | 4.6 | 901, 144 | log 229, ingest 13, node 11 |
| One core for the whole cluster | 67 | 267 for 2 s | 55 | 101, 24 | log 885, node 221, ingest 64 |

In the first, about 1.3 GB of events were overdue at the worst. Ingest had held 11 MiB in the burst
of 1 s, so its memory does not grow with the backlog. A log node's is its cache.

- **A wrong first measure.** Events over total time gave half the capacity or less, because sources and
  roots spend the first seconds learning that the log is slow. The first third is now left out.
- **It found the roots taking turns.** See [guarding the frame stream](guarding-the-frame-stream.md).
- **An audit after an overload is slow.** Stand-ins leave gaps in the workers' totals, which are then
  rebuilt from the log. After 950 M events on one core, the frames were complete but the audit had not
  ended when the run was broken off, about 20 s later.

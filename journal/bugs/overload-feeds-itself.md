# After 4 s of a narrow network, frames never caught up

**Found by** Simulation, and then on real processes by an independent test of limits and overload, by a model.

**How it showed** On three hosts, 4 s at half the needed bandwidth were followed by 1.3 times the need. The lag grew
from 3 s to between 11 and 18 s, with the ports full.

**Cause** The bytes of each connection showed two loops.

1. With over 64 batches waiting, a source sent those of up to 64 KiB inline. All their copies then left by the ingest's
   port, and each node read them whole. That was slower than the live path, so the backlog and the rule both stayed.
2. A log node behind a full port falls behind. The gateway, root, node and archiver beside it then each read the same
   entries from afar, through that port, and its repair fetched what its writer was still sending.

**Wrong guess** [Stand-ins and takeovers](../priorities.md#what-feeds-an-overload). These runs had no takeover.

**Fix** A backlog goes inline only while 64 batches are saved in half a second, when their number is the limit and
not their bytes. A log node neither repairs nor denies an entry that its writer is still sending. A reader whose port is
full keeps to the node beside it.

**Cost** A reader that is behind or away from its node pings the other log nodes twice a second. One whose node lacks
an entry that the writer is sending waits about 20 ms before it asks another.

**Test** `AMachineWhosePortWasFull.TakesInEachEntryOnceForItsLogNodeAndAllItsReaders` and
`PieceSimulation.ABacklogThatIsShortOfBandwidthTravelsAsLiveBatchesDo`.

**Still open on a large cluster.** On three hosts, six runs were live again after 2 to 12 s. But the simulated facility
of 48 hosts is still not live after 25 s: `backlog_main 11 --seconds 4 --during 0.5`, and seed 0 too. Each takes over 90 s
of CPU, so it is not among the tests. What [the earlier attempts](../priorities.md#what-feeds-an-overload) found there
was not mended, apart from [takeovers under a slow log](roots-replace-each-other.md). Also left: a node and an archiver
each fetch a piece that their host lacks, and a source that sends over 128 batches a second still goes inline.

The large cluster's case is `tests/system/test_backlog.py`, which is expected to fail.

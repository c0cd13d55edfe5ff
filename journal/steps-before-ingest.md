# Fewer steps before ingest (none taken)

## The problem

On 16 noisy machines, most slow frames waited for one bank's pieces. Source to ingest took 57 ms at the median, and 618 at the 99th percentile.
A piece takes four hops there: to its relay, to a second keeper, back as a receipt, and to ingest as a list.

## The options

`facility_main SEEDS --hosts 16 --seconds 7 --faults pause` has three slow hosts. Each figure is the mean over the seeds, in ms, from a window's close to its frame.
A run has only 70 windows, so its p99 is its longest wait. Runs of one design differ by about a fifth with the random draws.

| seeds 0 and 1 (`alternatives/routes-of-a-piece.patch`) | source's port, MB/s | p50 | p90 | p99 | hosts send, MB/s |
| --- | --- | --- | --- | --- | --- |
| As it is | 340 | 102 | 173 | 241 | 295 |
| The window's last pulse sends 60% of its events early | 340 | 85 | 172 | 261 | 295 |
| The source sends two copies, and the first host the third | 340 | 57 | 86 | 220 | 184 |
| As it is | 1,000 | 64 | 126 | 188 | 297 |
| The source sends two copies | 1,000 | 50 | 88 | 188 | 184 |
| The source sends all three | 1,000 | 51 | 78 | 182 | 74 |

The sources send 110 MB/s for each copy. Three copies through 340 MB/s fell seconds behind. So a source must find out whether its port has room.
`alternatives/source-sends-two-copies.patch` stops the second copy once a batch has had no receipt within a pulse, and tries again ever later.

| seeds 0 to 3 | source's port, MB/s | p50 | p90 | p99 |
| --- | --- | --- | --- | --- |
| As it is | 340 | 81 | 136 | 205 |
| Two copies while the port has room, and early resending | 340 | 64 | 126 | 226 |
| Early resending alone | 340 | 80 | 135 | 206 |
| The same, sparing a moving queue (`alternatives/hurry-a-passed-over-relay.patch`) | 340 | 94 | 148 | 200 |
| As it is | 170 | 96 | 170 | 295 |
| Two copies while the port has room, and early resending | 170 | 155 | 498 | 629 |

Early resending sends a piece again after half the usual wait, once newer pieces pass its relay over.

## Why none was taken

**Two copies lower the median and relieve the hosts' ports, but not the p99, which is the figure that matters.** And they double that figure for a machine whose port has under twice its rate.
Eight sources share that port, and each finds room until together they have filled it. A rule that measures room before using it might keep the gain. It is worth a trial on real machines,
where a host also pays for encrypting each copy that it passes on.

The longest waits of one seed were after a pause of an ingest's host while the standby's host was slow. Sources stayed for 0.2 to 0.5 s, and the takeover took 0.4 s more. No route for pieces helps there.

Receipts that go straight to ingest would save one short hop. [pieces.md](pieces.md) says what they would cost, and they were not built.

## Bytes

Without faults the simulated hosts send 262 MB/s, and the sources 110, which is 9.3 bytes an event. Real machines carried 12.0 in the run above.
The difference is mostly bins on their way to the log and the gateways, and pieces that archivers fetch.

## A trap

The simulated facility plays a tenth of the events, so its sources looked quiet to the choice of widths, and every piece was fetched to one host. The first comparison was made so, and had to be repeated.
A batch that comes as pieces, with a block for each share, now keeps all its shares.

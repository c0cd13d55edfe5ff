# The journal

Each file here records one design decision: the problem, the options with their numbers, what failed, and why one was chosen. Its figures are of the day that it was written. [The manual](../docs/README.md) describes today's product.

| folder | what it holds |
| --- | --- |
| This one | The design decisions, listed below by topic. |
| [bugs](bugs) | A short note on each bug: how it was found, its cause, its fix and its test. [Known issues](../docs/known-issues.md) links those that are open. |
| [alternatives](alternatives) | The code of designs that lost, and of probes. |

## Read these first

- [Release 0.5.0: its targets, formats and last check](last-check.md)
- [Barrier snapshots without a global rollback](snapshots-without-rollback.md)
- [A log of our own](own-log.md)
- [Sending events as pieces](pieces.md)
- [Deltas are pages: a narrow plane and a list of exceptions](deltas.md)
- [Standing in by the hedge](standing-in-by-hedge.md)
- [Two roots that both prepare each frame](two-roots.md)
- [A frame's summary commits before its bins](summary-before-bins.md)
- [Live pulses](live-pulses.md)
- [Where the time goes](where-the-time-goes.md)

## What it costs, and where the time goes

- [Where the time goes](where-the-time-goes.md)
- [What one bad machine costs](one-bad-machine.md)
- [What a pause costs](what-a-pause-costs.md)
- [The main job, and the number that it is judged by](main-job.md)
- [The baseline](baseline.md)
- [Measuring the wait without flattering it](measuring.md)
- [The facility test with pieces: what was slow, and what still is](facility-test.md)
- [Twelve instruments on one machine](facility-on-one-machine.md)
- [From one machine to the whole facility: what broke at each size](scaling.md)
- [Closing the gaps in speed](speed.md)
- [The cost of a message](cost-of-a-message.md)
- [What a source costs](cost-of-a-source.md)
- [A source's large batches](large-batches.md)
- [What limits twelve instruments at the full rate on one machine](twelve-at-the-full-rate.md)
- [Fewer wake-ups](fewer-wake-ups.md)
- [What the fixes since f716f8f8 cost on the main job](cost-of-the-fixes.md)
- [Where the log's bytes and cores go at a tenth of the rate](where-the-logs-bytes-go.md)
- [What an idle instrument writes](idle-writes.md)
- [Timing the features as users meet them](timing-the-features.md)
- [Naming what a slow frame waited for](traces.md)
- [Figures of earlier commits](earlier-figures.md)
- [The facility on separate machines, before the data path was rebuilt](earlier-facility-figures.md)

## Sources and ingest

- [Events are bit-packed by the source](event-packing.md)
- [Sources sort by pixel, and a share is one stretch of a batch](event-order.md)
- [Python sends through a pipe](python-source.md)
- [A pulse costs one round](one-round-a-pulse.md)
- [Small sends, backlogs and idle streams](small-sends.md)
- [Fewer steps before ingest (none taken)](steps-before-ingest.md)
- [Ingest keeps its whole state in every entry](ingest-state-in-entries.md)
- [How long a source waits for a takeover](opening-a-stream.md)
- [When a source leaves its ingest](switching-ingests.md)
- [A source's spool](spool.md)
- [A spool sets aside what it cannot send](setting-aside.md)
- [Live pulses](live-pulses.md)
- [Late events count in a part of their own](late-part.md)
- [Restarting timing, and counters that run away](restarting-timing.md)
- [Tools that play data leave live sources alone](players-and-live-sources.md)

## The log and its pieces

- [A log of our own](own-log.md)
- [Checking the log](log-proof.md)
- [How a log node uses its disk](log-node-disk.md)
- [Reading from the quickest two of three log nodes](log-two-of-three.md)
- [How a reader gets round a late log node](log-reading.md)
- [How many links and messages the log needs](log-links.md)
- [Changing log nodes without waiting for etcd](log-changing-nodes.md)
- [How much disk and memory the log cycles through](log-footprint.md)
- [An instrument's streams share each append](rounds.md)
- [Handing terms on](handing-terms-on.md)
- [A survey that trusts an abandoned quorum](abandoned-quorum.md)
- [Finding the newest frame](finding-the-end.md)
- [A log node's large messages go through two other threads](link-threads.md)
- [Links: Unix sockets on a host, TLS between hosts, and nothing else](transport.md)
- [Sending events as pieces](pieces.md)
- [Trying to break pieces](pieces-proof.md)
- [One piece for a quiet batch](one-piece-for-a-quiet-batch.md)
- [Pieces reach the hosts that fold them](pieces-reach-their-folders.md)
- [One ranking for a piece's hosts](ranking-hosts.md)
- [One rule for racks](one-rule-for-racks.md)
- [Using etcd without waiting for it, or trusting its disks](etcd.md)

## Folding and merging

- [The bin rule is plain, and the fast code only guesses](bin-rule.md)
- [The fold pays for the pixels that it meets, and does without AVX-512](fold-speed.md)
- [Deltas are pages: a narrow plane and a list of exceptions](deltas.md)
- [Delivery to workers](delivery.md)
- [One node follows the log for its machine](one-follower.md)
- [Bytes land once on a machine](bytes-land-once.md)
- [A quiet source wakes few workers](quiet-sources.md)
- [Work follows the traffic](work-follows-traffic.md)
- [A window of any size](large-windows.md)
- [The shape of the merge](merge-shape.md)
- [Standing in, against restart and replay alone](standing-in.md)
- [Standing in by the hedge](standing-in-by-hedge.md)
- [Barrier snapshots without a global rollback](snapshots-without-rollback.md)
- [Full snapshots, or incremental ones](snapshots-full-or-incremental.md)
- [Rebuilds that give way](rebuilds.md)

## Frames, gateways and the page

- [Two roots that both prepare each frame](two-roots.md)
- [The root commits its bins, and gateways read the log](frames-in-the-log.md)
- [Guarding the frame stream](guarding-the-frame-stream.md)
- [A frame's summary commits before its bins](summary-before-bins.md)
- [A picture does not wait for its bins to be saved](early-bins.md)
- [Fewer bins on the network](fewer-bins.md)
- [Summaries do not share a thread, or a reader, with bins](gateway-threads.md)
- [Each instrument has two gateways of its own](own-gateways.md)
- [Pictures: painted on demand, one byte a cell, from sums of 32 bits](pictures.md)
- [Plotting in the viewer: uPlot and a canvas, not @h5web/lib](viewer-plotting.md)
- [What the page and Python say about their numbers](what-clients-say.md)
- [Numbers on the page that looked exact and were not](page-numbers.md)

## Backlogs and overload

- [One budget for each port](one-budget-for-each-port.md)
- [Turns and an allowance for each port](port-turns-and-allowance.md)
- [A backlog keeps to its keepers](keeping-to-the-keepers.md)
- [Priorities with credit](priorities.md)
- [Recovery and overload](recovery-and-overload.md)
- [Working off a backlog](rush.md)
- [Live first: fresh pulses overtake a backlog (not in the product)](live-first.md)
- [A backlog of pieces](backlog-of-pieces.md)
- [An hour's silence (not mended)](backlog-of-small-batches.md)
- [What limits catching up (not mended)](catching-up.md)
- [Late readers on a saturated network](late-readers.md)
- [A second failure soon after a first](second-failures.md)
- [Exports and reductions beside live frames](work-beside-frames.md)
- [One budget for each disk, and where the written bytes go](disk-budget.md)

## Runs and orders

- [A command takes effect once, and its giver sees it](commands-once.md)
- [The history of orders](history-of-orders.md)
- [Pauses, gates and queues](pauses-gates-and-queues.md)
- [Taking runs out of etcd](runs-out-of-etcd.md)
- [A description that changes](versioned-description.md)
- [An instrument that grows](instrument-grows.md)

## Sensors

- [Saving readings first, and placing them afterwards](placing-readings.md)
- [Sensors close each window just ahead of timing](sensor-watermarks.md)
- [Sensors have gaps](sensor-gaps.md)
- [Which sensor a reading is of](sensor-generations.md)
- [Going on without a silent sensor](silence-limit.md)
- [Readings' times in exports](readings-times-in-exports.md)

## Reduction and curves

- [Reduced curves](curves.md)
- [Histograms with several axes](several-axes.md)
- [Slices by period, time and sensor](slices.md)
- [Unwrapping by the choppers' band](unwrapping.md)
- [Geometry that follows a motor](motors.md)
- [Banks whose ids run along upright tubes](id-order.md)
- [Taking out a detector's tick](ticks.md)
- [Reducing a run again](reducing-again.md)
- [Tables that the release accepted](released-tables.md)
- [Four limits, and what the answers say of them](limits-that-answers-state.md)
- [Dividing by few counts](dividing-by-few-counts.md)
- [The emission delay](emission-delay.md)
- [Cuts, vectors and images](cuts-and-images.md)
- [Published results](published-results.md)
- [A scan as one data set](scan-sums.md)
- [Tokens that are limited to proposals](proposals.md)
- [Signing on through the facility's provider](sign-on.md)
- [The sizes of pixels](sizes-of-pixels.md)

## Kafka, EPICS and NeXus

- [The Kafka bridge: save the decision, then repeat it](kafka-bridge.md)
- [The Kafka bridge: show a pulse early, close it late](kafka-waiting.md)
- [Orders beside the Kafka bridge are times](orders-are-times.md)
- [Connectors: what is not understood must not pass for nothing](facility-dialects.md)
- [Joining an instrument to EPICS](epics.md)
- [NeXus in and out](nexus.md)
- [Which of a file's events count](which-events-count.md)
- [Playing real samples](samples.md)
- [A file for every run](automatic-files.md)
- [A command after each file](after-export.md)
- [Smaller files](smaller-files.md)
- [The Kafka bridge counts its producers' messages](kafka-producers.md)
- [Old scripts that assumed the bridge's guessing](kafka-scripts-that-assumed-guessing.md)
- [Kafka's odd producers](kafka-odd-producers.md)
- [The Kafka bridge's clocks are declared](kafka-declared-clocks.md)
- [Where the bridge's client and Kafka differed](kafka-client.md)

## The archive

- [The archive, and the recount that reads it](archive.md)
- [Two archive copies](two-archive-copies.md)
- [Two copies of a piece](two-copies.md)
- [Two copies against the release](two-copies-against-the-release.md)
- [A hot bank on narrow ports](hot-bank-on-narrow-ports.md)
- [The write path against the release, on an idle machine](write-path-against-the-release.md)
- [Half the machines](half-the-machines.md)
- [Where archives lie](where-archives-lie.md)
- [The archive takes over the log's files](taking-over.md)
- [An archiver that never caught up](archiver-after-a-full-stop.md)
- [Writing losses off, and recounting where the bytes are](losses-and-recount.md)
- [One run's recount at 4,000 M events a second](recount-speed.md)
- [Letting raw events expire](retention.md)
- [Folding old deletions](folding-deletions.md)
- [What stays on the disks for good](what-stays-for-good.md)
- [The last known losses and stalls](last-losses.md)
- [After a restore, the timing stream is the witness](timing-is-the-witness.md)

## Running a cluster

- [Supervisors that may die](supervision.md)
- [Placing every role from one list of hosts](placement.md)
- [Replacing a host that stays silent](healing.md)
- [Whose disk, whose host](identity.md)
- [Renewing certificates, and other names for gateways](certificates.md)
- [A first start that grew with the square of the hosts](first-start.md)
- [Upgrading with the beam on](rolling-upgrades.md)
- [Each host reports for its processes](hosts-report.md)
- [Moving a member of etcd](moving-etcd.md)
- [What does not scale yet](not-yet-at-scale.md)
- [Many hosts in each turn](many-hosts-a-turn.md)
- [Adding an instrument](adding-an-instrument.md)
- [Replacing a lost rack](lost-rack.md)
- [A host for each node](own-hosts.md)
- [How many hosts a facility needs](hosts-needed.md)

## Tests and the project

- [Judging real processes by their history](checking-histories.md)
- [The independent check](independent-check.md)
- [The independent check on separate machines](independent-check-on-machines.md)
- [The last check of upgrades, old data and the package](last-check-upgrades.md)
- [The last check of 0.5.0: the promises](last-check-promises.md)
- [The last check of 0.5.0: speed](last-check-speed.md)
- [What the storms missed](what-storms-missed.md)
- [Faults that other live systems have had](faults-of-other-systems.md)
- [Tests that could hide a bug](tests-that-hid-bugs.md)
- [Tests that only pass if they are quick](tests-that-must-be-quick.md)
- [Tests that were changed after they had failed](weakened-tests-checked.md)
- [Building on two cores](build-time.md)
- [The source in layers](layers.md)
- [What was split, what was merged, and what stays apart](one-job-a-file.md)
- [A manual that a newcomer can read](the-manual.md)
- [Where the manual contradicted itself or the brief](contradictions-in-the-manual.md)
- [A CI whose verdict repeats](repeatable-ci.md)

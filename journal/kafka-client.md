# Where the bridge's client and Kafka differed

The first two showed on mock brokers. The rest came from reading Kafka's and librdkafka's documents.

## A change of leaders stopped frames for 10.2 s

One retriable error of a request for end offsets was taken for an outage. A request that fails is now repeated for up to 2 s.

## One damaged batch stopped every bridge

Even `--skip-lost` exited. It is now a gap with a report, and needs no flag: no bridge can ever read that batch, so stopping saves nothing.

librdkafka does not say how many offsets the batch has. We expected it to go on with the next sound batch, and first moved the fetch only if the error came twice in a row.
In fact 2.14 loses its place in the bytes: the next error was of "MagicByte 101 at offset 72057598170611572", and ended the bridge. It then also fetches from that offset, and reports it to be out of range. That report outlives a new start of the fetch: starting anew at each one made the next stale too, for ever. So nothing that follows the error is used.
The fetch begins anew one offset further, as often as the error comes first. That proves the offset to be in a damaged batch, so no sound message is passed. It costs a round trip for each message of the batch.

The bounds of a single unreadable message did not do. A batch may span more than `disorder_ms`, and its timestamp is not told, so only the next message ends the gap.

## Brokers that took over 2 s to answer stopped all progress

- *A limit of 60 s on the blocking call.* A stop would take as long, and so would noticing an outage.
- *A limit that doubles.* The same once it has grown, and each failure fetches the queues again, which prolongs a quota's delay.
- *Chosen:* each request runs on its own thread, for up to 60 s. After 2 s the caller leaves it if no broker is connected, or if the bridge is to stop.

## Compaction

Compaction and transactions' markers leave the same holes in the offsets. Calling each hole a loss would mark every transactional producer. A compacted topic takes no message without a key, and ESS's producers use none, so only a hole before a keyed message raises the question.
The topic's `cleanup.policy` then settles it, and no answer counts as a loss. The mocks do not tell policies, so only the cases without a key and without an answer are tested.

A look-back of 1,000 offsets missed an older veto mask, on any topic. A topic of runs is now read whole, once.

## The rest

- `isolation.level` is fixed. The mocks list no aborted transactions and hide no open ones, so the test reads librdkafka's own log of its settings.
- Topics' ids are saved, and asked for with each layout. The bridge is compiled against librdkafka 2.0's header and may be linked with a later one, so those functions are weak symbols.
- Admin requests go to the controller by default, and the mocks name none, so the first question about a policy hung for its whole minute. Asking the broker that told the layout hung now and then, since a bootstrap connection has no id. They go to a partition's leader.
- `fetch.queue.backoff.ms` is 10 instead of 1,000, where librdkafka has it. A test of 600 batches through a queue of one message passed without that too, so it showed nothing. Only the setting is tested, and its gain is not measured.

**Tests** `tests/kafka/test_client.py`.

# The Kafka bridge: show a pulse early, close it late

## The problem

The released bridge closed a pulse once every partition was past it, or had been empty for 2 s while the
brokers answered. It also refused any time 10 s ahead of its own clock. Both let a clock decide what was counted.

- When a follower crashes, its leader goes on answering, but the high watermark stands still until Kafka
  drops the follower: about 9 s if the controller fences it, and up to 1.5 times `replica.lag.time.max.ms`,
  so 45 s, if it is only slow. With one partition held for 9 s, 47,900 of 78,780 events were dropped.
- With the bridge's clock 15 s slow for 2 s, a third of a 6 s run was dropped.

Kafka gives a consumer no proof that a partition has nothing more, and the facilities' messages have no
end-of-pulse mark. So some wait remains. The aims were to make it longer than anything that Kafka does,
to make it cost no live frames, and to lose nothing unseen beyond it.

## Options for a silent partition

Only the chosen one was built. The others fell to the counterexamples given.

| option | why not |
| --- | --- |
| Wait for ever | An unused partition, or a closed shutter, would keep every run from finishing. |
| Only raise the wait to 45 s | A monitor falls silent at every beam trip, and the page would freeze for 45 s each time. |
| Look for holes in `message_id` | It shows a held partition only if a producer spreads over several, and one public recording has a timestamp there. |
| Write a marker through each partition | It is a real proof, but a facility will not let a viewer write to its detector topics. |
| Ask for the leader's log end | Only replicas and debugging consumers may, and librdkafka has no call for it. |
| Number early, close late, and watch the replicas | Chosen. |

A step now has two limits. Pulses are numbered, declared and sent up to one, which passes a silent
partition after 2 s. Detectors and monitors move their watermarks only up to the other, which waits 45 s.
In between, frames are partial, which is what the rest of Halvard does for any slow source. A partition
of timing holds both, as a declared pulse's charge cannot be changed.

That needed two more things in the cursors.

- **Where old pulses were.** A list of times would be 20 kB in every step. An anchor is kept only when a
  pulse is an eighth of a period from where the last anchor puts it: one every 80 s at SNS's drift. With a
  timing topic, missing pulses now get IDs that are not declared; otherwise four pulses of five would need
  ten anchors a second.
- **How much of a step each source has.** Its watermark no longer tells, so each source's own cursor counts
  the step's batches. That covers late events and omissions too, and the crash test checks all three.

When all partitions stop together the wait is 10 s, since 45 s at the end of every run with the shutter
closed is too dear. A dead follower can also stop them all, so the bridge connects to every broker, and
trusts no end while a member of that partition's in-sync set is down. This also covers the topics of runs
and readings, which are silent by nature. What is left: a follower that is connected but slow for over
10 s, under every partition of pulses at once, across a run's stop. Those events are saved and tallied as
late, in the run in which they arrive, since a finished run's record is final.

Two smaller holes were in the same place. A step asks each broker separately, so it could see a run's first
events and not its start: 1 in 40 runs of a test that sends faster than time. A step now goes only as far as
the step before it allowed, which costs 20 ms. And after an outage the topic of runs is waited for as well.

## Times in the future

| option | why not |
| --- | --- |
| Compare with Kafka's timestamp | It only moves the fault to the producer's clock. |
| Refuse what is ahead of both clocks | One slow host may run both, and a timing system on TAI is 37 s ahead of all. |
| Hold it for ever | One wild message pins its offset until Kafka deletes it, and the next start is refused. |
| Drop it when later messages have earlier times | One stale message would condemn the good ones before it. |
| Drop it only when both clocks and the later messages agree | Chosen. |

A dropped message's events have since been [saved without a pulse](facility-dialects.md#times-in-the-future).

A fast clock was a fault too: with silent producers it passed a planned stop early. The present is now the
earlier of the bridge's clock and the newest message's time plus the steady time since.

## A cursor that stays small

The cursor is limited to 64 kB, and three things grew with the input.

| what | was | is |
| --- | --- | --- |
| Each sensor's last reading | 70 bytes with its name, so 1,000 sensors ended the bridge for good | 24 bytes with a hash; over 2,000 are refused at the start |
| Held messages | each held stretch, which other instruments' readings break up | one stretch, less the few that the state cannot rule out |
| A stop ten years ahead | its message's offset | its time, with the open run |

The second let readings wait out a beam trip whole, where only each sensor's last 64 had been kept.

Orders used to be given before any of their step's pulses, so a backlog met the limit of 32 planned runs
and lost 17 of 50. They now go between the pulses, and the cursor keeps the id of the run that was begun.

## A recreated topic

An end below the bridge's offset shows it only until the new topic overtakes the old. So the cursor has a
checksum of each partition's last message, which is read again at each start, after an outage, and after 2 s
away. Topic ids would be simpler, but librdkafka 2.0 has none. A partition that was only cut short looks the
same, so messages older than the last that was read are skipped.

## Measured

At 6e9a881, with the default file and mock brokers, in real time.

| run | result |
| --- | --- |
| One partition of three held for 9 s, and for 30 s | 5,040 of 5,040 events, and 8,400 of 8,400 |
| The only partition held for 9 s, across the run's stop | 840 of 840 |
| The bridge's clock 15 s slow for 2 s | 36,000 of 36,000 |
| c06fc0c's bridge killed in mid-run, and its cluster upgraded | 1,680 of 1,680, and all 84 readings |
| `measure_bridge.py --rate 40 --style efu`, once, at a load of about 25 | 0.74 cores, 443 MiB, and a median wait of 1,146 ms; it was 0.71, 399 and 1,106 |

A wrong guess: dead followers were first taken from the brokers that librdkafka's statistics list as down.
With 2.14 that saw none, apparently as a dead broker is not listed at all. Now a replica must be listed as up.

## What could not be tried

Neither Debian nor conda-forge has a broker: Kafka, Redpanda and Tansu were looked for. The mocks never
freeze a watermark, shrink an in-sync set, delete a topic or speak SASL. So the tests hold messages in the
producer, stop a follower, and swap one mock cluster for another.

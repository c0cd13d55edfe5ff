# The Kafka bridge's clocks are declared

## The problem

The bridge estimated the pulses' clock from Kafka's timestamps: the last message's lag, the least lag of 10 to 20 s, and a lead that had lasted 2 s. Each estimate had been added for one bug, and three wrong answers were left, all unmarked.

| the pulses' clock | what happened | why no estimate could do |
| --- | --- | --- |
| 37 s fast, as on TAI | Readings, starts and stops were 37 s early. | The lead varies with the delay, and a varying shift reorders a sensor's messages. |
| 1 s slow | Readings were 1 s late. | A producer that takes 1 s sends the same messages. |
| 5 s slow, with each message dated by its pulse, as at ISIS | A reading of pulse 121 was at 421. | Producers set Kafka's timestamps, so those were no second clock. |

## The choice

The description states the lead, and the data can only prove it false. A constant shift reorders nothing, so the cursor needs no lead for each message, which had stopped the earlier attempt. The cursor keeps sensors' own times, so a lead may be changed between two bridges.

A sensor that is not listed in `shares_timing_clock` is always `estimated`. The pulses' clock can be slow by at most their delay, so the range reaches back by that, measured with the bridge's clock alone.

Options, weighed by reading and not built:

- *The delay of the reading's own pulse.* After a beam trip, empty pulses are numbered as late as the trip was long, though the newest pulse shows that the clock is right. The newest pulse that the step may number gives a bound that is as sure, and stays near `disorder_ms`.
- *The least delay ever seen.* It would keep backlogs' ranges narrow. But it assumes that the clock never steps, and it is the estimate that was deleted.
- *A contradiction that stays once it is seen.* One glitch would mark every later run. Judging each step costs a blind spot in backlogs, where no pulse is ahead of the clock.
- *Any pulse that is ahead contradicts the lead.* One producer's wild time would then unplace readings. So every partition with pulses still to number must be ahead, or the very pulse that is being numbered.
- *`unplaced` for a sensor whose own clock is fast.* Its former value would stay undoubted until the reading's time. The range from when it came says more, so that stays. Its slack fell from 1 s plus `disorder_ms` to 0.1 s and a period.

## What it costs

An unlisted sensor is in doubt for about a second at each change, and for the data's whole age in a backlog. The run no longer warns if a start's time is over 10 s ahead of the pulses', since a backlog looks the same.

A doubt that lasts gives each pulse an omission. One for each change was the first idea, and the phase had worked so. But that lands in one run, or in none, and the bridge does not know where other people's runs begin.

## Alarms

Alarms counted in their partition's order, for the sake of rebooted IOCs. A producer without idempotence reorders when it retries, so an old all-clear ended a newer `INVALID`. Now the worse one holds.
That needs the `INVALID`'s time after a restart. Eight more bytes for each of 2,000 sensors do not fit in the cursor's 64 KiB, so it keeps the newest 127, and one bound for the rest.

## Readings behind newer ones

They were left out. Now each is saved as `late`, and the newer value follows it in the same pulse. A new bridge reads old readings again too, and cannot tell those from one that still waits. So the cursor lists the waiting ones, up to 64.

**Tests** `tests/kafka/clocks_test.cpp`, `tests/kafka/test_clocks.py`, `Readings.DoNotComeBackAtAnAllClearThatIsRetriedBehindANewerAlarm`, `Readings.ThatComeAfterNewerOnesAreSavedOnceAndAreNeverInForce`.

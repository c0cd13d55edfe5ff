# Two suspicions about retired sources

A model tried both on the real programs. Neither gives a wrong count or rate, so no code changed.

**A retired source gets pulses in the next run.** It does, if it had saved events ahead of timing. With a bank and a monitor 12 pulses ahead, the next run listed both with 12 pulses.
The bank's events were `unknown`, and the monitor was not among the exposure's monitors. The run had no gap, its counts and rates were those of the other bank, and its recount was exact.
Hiding them would leave saved events in no tally. The test is `test_what_a_retired_bank_had_sent_ahead_is_in_no_count_or_rate_of_the_next_run`.

**A monitor that is brought back lacks a pulse with the Kafka bridge.** Nine trials stopped the bridge cleanly, killed it or let the retirement end it, with and without another bridge in between.
The monitor had all 60 pulses of the next run in six. In the other three its topic had been taken out of the bridge's file meanwhile, and it lacked the first six, which is `disorder_ms`.
A new topic is read from its end, and a message that is passed over may be of a pulse that much later. The run listed that gap, and the monitor had 54 counts for 54 pulses. A loss of exactly one pulse was not seen.

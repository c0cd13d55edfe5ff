# A listed producer with a constant id lost events

**Fixed.** A listed producer is numbered by default. One that left `message_id` at 0 had each further message of a pulse discarded as a repeat: 1,275 of 2,485 events were saved.

`Roster::compare` notices different messages with one id and time, but skipped ids of 0 and 1, since those make no repeat for a producer that does not count. A listed one is taken to count from the start. Now those ids are compared whenever the producer is taken to count, so the bridge reports `shared_name` and ignores its ids.

Such a producer with only one message a pulse loses no event, but still needs `numbered = false` for its pulses to be live.

Test: `Producing.DifferentMessagesOfAListedOneWithAConstantIdAreAllSaved`.

# A late repeat of `close_source` is listed twice

**Found by.** An independent test of the core, by a model.

**How it showed.** The command was repeated with its id and ticket after 135 others. The source was closed
once, and the orders listed it twice.

**Cause.** The source's stream remembers the id and answers as before. The gateway then sends its note to the
timing stream again, under a fresh ticket, and that stream has forgotten the id.

**Fix.** The note's answer is kept like that of any command without a ticket: see `command-waits-at-a-paused-gateway.md`.
A close without a ticket is first looked for among those, as its own stream forgets it. Sending no note for a repeat
would have lost the order when the first gateway dies between the two steps.

**Cost.** One more round trip for a close that has an id and no ticket.

**Test.** `test_a_late_repeat_of_closing_a_source_is_listed_once`, in `tests/e2e/test_orders.py`.

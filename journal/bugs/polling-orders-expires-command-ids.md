# Polling the history of orders made the cluster forget command ids early

**Found by** Independent test of commands, by a model, from reading.

**How it showed** On real processes, 16 callers without a token who polled `GET orders` wrote 460 timing entries a
second. At that pace an id is forgotten in 7 minutes and not an hour, and a repeat without a ticket then acts again.

**Cause** The newest order is found by asking for a ticket, which writes an entry to prove that its writer is not stale.
Answers aged by every entry.

**Fix** Entries that only give a ticket no longer age an answer. Reading the newest order from the log was passed over:
only the writer's state has it, and readers do not get that.

**Cost** One more number for each remembered answer in a stream's state. Each first page still writes an entry.

**Test** `AnAnswer.IsForgottenAfterAnHourOfEntriesButNotForThoseThatGiveTickets`.

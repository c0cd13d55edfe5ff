# A command without a ticket acted again when a paused gateway woke

**Found by.** Independent check of clients' histories under faults, by a model.

**How it showed.** A command lay in a paused gateway's socket while it was given again elsewhere, and 132 others
followed. It then acted a second time.

**Cause.** The gateway took the command's ticket when it woke, by when ingest had forgotten the id.

**Fix.** The kernel tells how long a request has lain unread. After a second, one without a ticket gets 503 and
is not passed on.

**Weighed and dropped.** Remembering more ids. They travel in every entry, and any number can be outlasted.

**What is left.** Without a ticket nothing says when a command was first given. So a caller's own repeat after
128 others still acts again, as does one that is held up on the network, or between the gateway's reading it and
getting the ticket. Python, the commands and the page always send tickets.

**Cost.** Such a caller must repeat its command, as after any 503.

**Test.** `test_a_command_that_waited_at_a_paused_gateway_does_not_act_late` in
`tests/e2e/test_commands.py`.

# A command without a ticket acted again when a paused gateway woke

**Found by.** Independent check of clients' histories under faults, by a model.

**How it showed.** A command lay in a paused gateway's socket while it was given again elsewhere, and 132 others
followed. It then acted a second time.

**Cause.** The gateway took the command's ticket when it woke, by when ingest had forgotten the id.

**Fix.** The kernel tells how long a request has lain unread. After a second, one without a ticket gets 503 and
is not passed on.

That left a caller's own repeat after 128 others, and one that the network held up. So the timing stream's writer now keeps
the answers to commands that came with an id and no ticket. They are saved in pages, in the bodies of their orders, and
the next writer reads them back: a dozen reads for the first 4,096, and one for each 4,096 more.

**Weighed and dropped.** Remembering more ids in the writer's state, which travels in every entry. An index at each gateway,
which would read every order once after each start.

**Cost.** A caller that gets that 503 must repeat its command. After a takeover, commands without tickets wait for the pages.
Up to 1,048,576 answers, of 40 bytes, stay in memory. If every copy of a page is lost, the answers up to it are forgotten.

**Test.** `test_a_command_that_waited_at_a_paused_gateway_does_not_act_late` and
`test_a_command_without_a_ticket_acts_once_however_late_it_is_repeated` in `tests/e2e/test_commands.py`, and
`AnAnswer.ToACommandWithoutATicketOutlastsAnyOthersAndEveryWriter`.

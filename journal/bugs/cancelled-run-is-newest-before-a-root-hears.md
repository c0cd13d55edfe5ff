# A cancelled run was the newest until a root heard of it

**Found by** Independent record of clients' requests under faults, by a model.

**How it showed** `timing restart` cancelled a planned run. For a moment, or for as long as the roots were paused, `sum=run` gave that run with
no counts, and `last_run` rose and then fell.

**Cause** A gateway learns of plans from the frames, and of where timing stands from the orders. While the frames trailed, it took a run
for begun once timing had passed its start. The test showed the same after a plain `stop_run`.

**Fix** The orders, which every timing record repeats, list the last 32 cancelled runs. That is as many as one restart can cancel.

**Not chosen** Letting a gateway remember the cancellings that it has read, since one that starts later would answer differently. Taking no run
of an earlier era for begun, since `last_run` would then fall for one that had begun.

**Cost** One appended field in a timing record, and one in its writer's state, of a few bytes for each such run.

**A second fix** Once over 32 had been cancelled while no root was at work, the oldest could still show. The orders' `last_run` is now never a cancelled run, so the list matters only
for runs that a later one has followed: `RunPlanning.NoCancelledRunIsTheNewestHoweverManyTheyAre`.

**A third fix** That left a cancelled run which a later run and 32 more cancellings had followed. A gateway can tell when the list may lack one: it is full, and its frames have yet to hear of the oldest entry.
It then takes a run for begun only if the frames or the orders' `last_run` say so. That needs no new field: `test_nor_when_a_later_run_and_many_more_cancellings_follow`.

**Test** `test_nor_does_it_while_no_root_has_heard_of_its_cancelling`. Both cases fail without the fix.

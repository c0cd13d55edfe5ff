# Workers that were added while one was paused folded every event twice

**Found by** an independent check of clients' records against the promises, by a model.

**How it showed.** With one worker paused, `workers` went from 4 to 8. Long after, the workers together folded twice the events that were sent, and the busiest had more work than before. Counts stayed exact.

**Cause.** A root that takes over in a partly counted window must go on with the former shares. The code that was to cut them anew asked for a leader, but stood in a routine that only a standby calls, so it never ran.
The standby meanwhile subscribed to the new shares. The report's guess, that it waited for a cover which names every share, would have been the next fault.

**Fix.** After each frame the leader looks for a source whose published shares stand level and are not the wanted number, and subscribes to it again.

**Test.** `test_workers_that_are_added_while_one_is_paused_fold_each_event_once`.

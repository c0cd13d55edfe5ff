# `trouble()` in a callback hung the source's destructor

Filed as `sources/trouble_hangs_destructor`.

**Found by.** An independent test of sources, by a model.

**How it showed.** The destructor never returned if a batch was unanswered.

**Cause.** The last outcomes are given on the destroying thread, where `trouble()` waited for a loop that had stopped.

**Fix.** That thread counts as the source's own from then on.

**Cost.** None.

**Test.** `test_a_callback_may_ask_for_trouble_while_its_source_is_destroyed`, in `python/tests/test_readout.py`.

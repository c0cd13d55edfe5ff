# A drained host that did not answer counted as finished

**Found by.** A model that listed the known limits from the journal, where [an earlier fix](refusal-misses-hosts-that-are-needed.md) had left it.

**How it showed.** A drain had only begun, and its host did not answer. A file that dropped it together with a working host was taken, though the two might have had the only copies.

**Cause.** A host was needed if it said so. One that said nothing was not.

**Fix.** Such a host counts as needed, unless every disk that stays answers and has nothing left to copy. So a host that was drained and switched off can still be dropped with another.

**Cost.** While a staying host is away too, the two must be dropped one at a time.

**Test.** `test_a_drained_host_that_does_not_answer_is_not_taken_for_finished`.

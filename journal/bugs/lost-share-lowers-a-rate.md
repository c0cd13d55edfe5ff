# A write-off of some shares left a rate too low

**Found by** a model that compared the promises with the manual.

**How it showed.** From reading: where only some of a source's shares were written off, its charge stayed whole. The sum was not `complete`, but its rates stated no doubt.

**Cause.** A source is live or not as a whole, and the other shares' counts may have been published already.

**Fix.** The beam of such windows counts as doubt, in the sum and in each of its slices. Taking the charge away would make the other pixels too high, and giving no rate would cost a long run all of them for one window.

**What stays.** Runs that an earlier release wrote off have no such doubt. Nor have windows that are given up without a frame, after some of their shares were counted. Their sums say only that they are not `complete`.

**Cost.** One more number for each source in a stored sum.

**Test.** `ALostShare.LeavesTheRateWithinItsDoubt`.

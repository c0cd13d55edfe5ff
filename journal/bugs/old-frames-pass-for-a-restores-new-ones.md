# A test took frames from before a restore for the new ones

**Found by.** Running the tests of restores with the roots held back at random, by a model.

**How it showed.** `test_a_viewer_is_told_of_a_restore_and_carries_on` found no new frame, just after it had waited for them.

**Cause.** The test was wrong. It waited for the viewer's last frame to reach a pulse, which the undone frames had passed already. So it did not wait at all.

**Fix.** It looks only at the frames that came after the restore. Its assertions are the same.

**Cost.** None.

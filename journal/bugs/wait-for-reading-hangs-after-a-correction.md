# Without beam, wait_for_reading timed out if its first frame was a correction

**Found by** Independent test of the fixes to files and clients, by a model.

**How it showed** In two tries of three.

**Cause** Any frame ended [the wait for a blank window](wait-for-reading-hangs-without-beam.md), but the loop
that follows passes over corrections of earlier windows.

**Fix** A correction ends it only if it is of the newest window, which is then used.

**Cost** Nothing.

**Test** `test_a_correction_of_an_old_window_does_not_end_the_wait_for_a_blank_one`.

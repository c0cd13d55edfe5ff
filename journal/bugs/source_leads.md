# Smaller faults of the source library

**Found by.** An independent test of sources, by a model. The first three were seen once, and the rest were from
reading.

**How it showed.** `sys.exit()` in Python's callback ended the listener. A masked array's masked events were sent. A
huge ID was refused as "pulse 0". Repeating `sign_off` queued a second one. A Python callback that sent could
deadlock, and never heard of an earlier life's refusals. A wild ID among a timing spool's dropped batches was
believed. A spool on a full disk could not be opened.

**Cause.** Each had its own: a narrow `except`, a lost mask, an ID printed without its era's bits, no note of the
first sign-off, one thread for both reading and calling back, a maximum over dropped watermarks, and a new file at
each opening.

**Fix.** In that order: catch all, refuse masks, print the whole number, sign off once, read on a thread of its own
and pass refusals on, keep the latest watermark, and write the identity in place if no file can be made. After damage
within one life, a timing spool also announces its own jump.

**Cost.** A Python source with a callback has one more thread, and keeps the outcomes that a slow callback has not
taken.

**Test.** `python/tests/test_source.py`, `python/tests/test_readout.py` and `tests/source/spool_format_test.cpp`. The
jump after damage has none.

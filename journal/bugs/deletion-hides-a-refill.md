# While it deleted, an archiver hid that it lacked entries

Filed as `storage/deletion-hides-a-refill`.

**Found by.** An independent test of storage under faults, by a model.

**How it showed.** An archiver was being refilled during `archive delete`. The status was clean with 137 of
513 MB copied, and replacing the other keeper's disk on that word lost 1,097 pieces.

**Cause.** Holes may be a deletion's own while it is under way, so none were reported.

**Fix.** They are reported, as entries that it copies afterwards if they are to stay.

**Cost.** The status can be unclean while a deletion is under way.

**Test.** `DeletionTest.WhileItDeletesAnArchiverStillSaysWhatItLacks`.

# A recount failed on another history's piece, though the right one was at hand

**Found by.** `test_an_archive_that_is_newer_than_a_restored_cluster_is_set_aside`, in both of two runs whose event loops were held back at random.

**How it showed.** After a restore, `recount` or `export` said that an entry "is not the piece that was saved". The same command worked some seconds later. No count was wrong.

**Cause.** An archiver sets another history aside one stream at a time. A recount waits while two archives dispute a source's stream, but does not compare their stripes,
which it lists only when it needs them. It then took each piece from the first archive that had one of that number.

**Fix.** A piece's record gives its checksum, so the reader takes the first copy that has it. Comparing every stripe beforehand would have cost each recount a listing of all of them.

**Test.** `test_a_copy_with_another_historys_pieces_is_passed_over`, in `tests/e2e/test_restores.py`.

# Vanished files were found one by one

`test_uncounted_events_that_lose_every_copy_are_written_off` removes a stripe's files from every archive. It began to fail in two ways.

1. **The run finished with nothing lost.** The log nodes' shelves still had the trimmed pieces, so not every copy was gone. The product was right.
   The test now restarts the log nodes first.
2. **After the write-off and a restart, a few more entries were reported lost,** in 6 runs of 8. A stripe that is taken over from the log has many small chunks, and
   an archiver learnt that one was gone only when it read that one. A restart lists the folder, and so found the rest.

An archiver that misses one file now looks for all the others of that stream. The first guess was that a draft went on being verified through its open
descriptor, but it is read back by name.

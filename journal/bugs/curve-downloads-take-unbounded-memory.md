# Downloads of curves escaped the limit on memory

**Found by.** Independent test of the gateway's guards, by a model.

**How it showed.** 200 requests at once for a map's curve as CSV took a gateway past 4,500 MiB, with no refusal.

**Cause.** Each request copied its counts at once and queued them, and each finished curve queued again for the one thread that writes files. The answers were not counted as downloads either.

**Fix.** Two curves at a time are made for download, from the copy of their counts until their files are written. The others wait without a copy, as CSV files of histograms do.
Answers with curves, orders, readings and logs count against the limit on downloads until they are sent.

**Test.** `test_downloads_of_curves_take_turns_and_so_bounded_memory`: 40 requests added 262 MiB before, and 19 now. The 200 requests now peak at 245 MiB.

**Cost.** A download that has to wait is looked at again within 250 ms. Of the 200, 64 got 503 after the minute that any request has.

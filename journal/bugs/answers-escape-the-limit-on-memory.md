# Some answers counted against no limit on memory

**Found by.** Reading the gateway, after an independent test of its guards by a model. That test found the curves' files.

**How it showed.** Unread answers with frames, runs or descriptions were bounded only by the 4,096 connections, as were bodies of up to 1 MiB.
A curve's CSV file of 8,388,608 cells, twice the stated limit, took a gateway to 1.1 GiB. Work went on for a caller that sent any byte before it hung up, as TLS does.

**Cause.** Each kind of request had to count itself. A hang-up was looked for only the first time that the socket became readable.

**Fix.** The connection counts every body and answer over 64 KiB, whatever its address, against 4 GiB. A token may hold no more than it leaves free.
Every text file of a curve has the limit of a CSV file, and none is begun for a caller that has left. A readable socket is looked at until it is answered.

**Cost.** A token that holds two of the largest bodies gets 503 for its large downloads meanwhile. GSAS, xye and ORSO files have at most 4,194,304 cells.

**Test.** `UnreadAnswersOfAnyKindAreLimitedAndSmallOnesStillPass`, `WorkEndsThoughItsCallerSentMoreBeforeItLeft` and `test_a_curves_text_files_have_the_limit_on_cells`.

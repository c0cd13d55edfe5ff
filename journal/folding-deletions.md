# Folding old deletions

## The problem

Each deleted run left two orders in a list that every archiver holds in memory, writes whole after each deletion, and sends to any partner whose digest differs.
At a run a minute that was over 100 MB after a year.

Options without figures were not built.

## Options

- **Compress the list, or append to its file.** The test would pass, and memory would still grow with the runs.
- **Merge neighbours as they come.** Each order has its own bound for late events, its own landmark and its own line for the history of orders. None of those can be merged while they are still needed.
- **Retention gives an order that replaces older ones.** Deletions by hand would stay for good.
- **Keep the last 512 as given, and fold the rest (taken).** The result is a function of the set of orders, so archivers need not agree on when to fold.

"Last" first meant the highest pulses. An old run that a person deletes would then have been folded at once, without its late events. So an order now says how far frames had got when it was given.
A clock was not used, since one that is a year ahead would hold the 512 places.

Folding only what had been carried out looked safer. But digests then differ while one archiver works, and a command that repeats its order until it is done would add it again for ever.
So an order is folded at once, and stays whole only among the pending ones.

One summary for everything would have one landmark, and any restore would forget it. Each is of 2^22 pulses instead, which makes 450 a year.

## What it gives and costs

10,000 neighbouring runs now take under 100 kB, as the test asks. Where the events between runs are kept, each run still leaves one range of 16 bytes.

- A summary spares all late events. Those that come 512 orders after their run's deletion take room until it is deleted again.
- If the log was restored into the middle of a summary and the archives were not, runs of up to 19 hours that were deleted were listed as kept. From format level 4 on, [no summary spans a backup](timing-is-the-witness.md#folding).
- The sizes of the chunks at deletions' edges, by which an archiver notices a restored backup, grew in the same file. It now keeps the last 256 of each stream.

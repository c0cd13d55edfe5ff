# Archivers' memory crept up for ten minutes

In `test_unattended.py` with 110 runs, four archivers went from 270 MB after a minute to 490 MB after ten, and then stood still. On a host with fifty streams the same causes would have reached gigabytes.

The first guess was the cache of reads, which was emptied only after 10 s without any. Each read now goes 10 s after it was made, but that alone left 225 rising to 372 MB in six minutes.
`malloc_info` then showed the rest. Of one archiver's heap of 82 MB, 64 were free. What was in use rose from 18 to 26 MB in three minutes.

- **Free memory was never returned,** since it lay between blocks in use, and 128 MB may be kept anyway. An archiver now trims its heap every 10 s. What that costs at full rate was not measured.
- **Each stream kept 16 tables of up to 16,384 rows,** and the scrubber filled them all. Their growth fits the rise of what was in use. Besides the newest and the last read, a stream now keeps 8,192 rows.

With both, which were not measured apart, the four swing between 150 and 280 MB as they delete and export. The troughs were 155 MB in the fourth minute and 148 to 171 in the eighth.
The whole cluster still went from about 610 MB at run 20 to about 720 at run 70, where it had gone from 640 to 851. Which processes took that was not recorded. Gateways gain about 1 MB a minute at first, and had stopped at 23 MB after eleven.

# What the fixes since 8c0f843 cost

`halvard bench faults --seconds 50`: `powder.toml` at 40 M events/s, 150 viewers and ten faults. It ran on an otherwise
idle machine of 32 cores, three times for each commit, in turn. All six runs were exact. Medians, with ranges:

| figure | 8c0f843 | 7713cf1 |
| --- | --- | --- |
| Wait, p50, ms | 22.8 (14.9 to 41.9) | 16.3 (15.3 to 16.4) |
| Wait, p99, ms | 280 (34 to 330) | 58 (44 to 148) |
| Longest gap, ms | 316 (147 to 325) | 170 (146 to 256) |
| The cluster's cores | 3.34 (3.32 to 3.46) | 3.60 (3.39 to 3.64) |

The lower waits are no gain. The release's own runs differ tenfold, and its third was the best of all. The slow runs
were slow in the stages that sync, so the disk is the suspect, but it was not measured. That noise could hide a small loss.

The fixes took more cores in each pair: 8, 5 and 2%. The fixes for overloads came after 7713cf1, and are not measured.
Costs in availability are in each bug's file under [bugs](bugs).

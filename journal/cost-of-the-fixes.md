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

The fixes took more cores in each pair: 8, 5 and 2%.

The later fixes were measured twice in the same way. All 16 runs were exact.

| figure | 8c0f843, first of 3 pairs | db91728, second | dd6e2ce, first of 5 pairs | 8c0f843, second |
| --- | --- | --- | --- | --- |
| Wait, p50, ms | 17.3 (16.7 to 18.8) | 16.3 (15.9 to 21.0) | 15.1 (14.8 to 15.7) | 15.0 (14.6 to 16.5) |
| Wait, p99, ms | 385 (344 to 1,083) | 1,809 (225 to 2,772) | 85 (30 to 499) | 97 (33 to 152) |
| Longest gap, ms | 289 (275 to 322) | 410 (385 to 515) | 229 (144 to 317) | 184 (134 to 268) |
| The cluster's cores | 3.46 (3.38 to 3.57) | 3.50 (3.37 to 3.55) | 3.41 (3.28 to 3.44) | 3.30 (3.20 to 3.35) |

The fixes cost 1 to 3% more cores. In the first measurement, where both commits were slow in the stages that sync, their tails were
much worse. That did not recur in the second, and is unexplained: they may recover more slowly from a slow disk.
Their worst wait was the longer in both.

The last measurement was at 6394f46, five times for each commit, in turn. All ten runs were exact.

| figure | 8c0f843 | 6394f46 |
| --- | --- | --- |
| Wait, p50, ms | 16.6 (15.8 to 17.5) | 16.9 (16.7 to 18.3) |
| Wait, p99, ms | 32.5 (30.6 to 184.5) | 38.5 (32.9 to 108.7) |
| Longest gap, ms | 146 (142 to 213) | 148 (140 to 243) |
| The cluster's cores | 3.60 (3.39 to 3.67) | 3.66 (3.60 to 3.77) |

Each median is higher, and each lies within the release's range. The p99 is too noisy to show or rule out its 6 ms.

Costs in availability are in each bug's file under [bugs](bugs).

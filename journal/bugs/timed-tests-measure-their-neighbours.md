# Four more tests measured their neighbours

**Found by.** A model that ran the process tests on a busy machine, and measured their margins.

| test | limit | usual | how it failed |
| --- | --- | --- | --- |
| `test_four_times_capacity_is_pushed_back_and_all_is_counted_in_the_end` | Over 0.5 of the capacity | 0.74 to 0.89 | 0.33 and 0.48, on a disk that other clusters were using, at a load of 200 to 490 |
| `test_frames_keep_coming_during_a_pause`, both cases | A median under 250 ms | 11 to 13 ms | At a load of about 400 |
| `test_slow_workers_never_slow_ingest` | The same | 4 ms | It has not. |

**Cause.** The first compares two rates that it measures half a minute apart, so other tests can slow one and not the other.
The others take their medians over 2 or 3 s. One stall of the shared disk can cover half of that.

**Fix.** They are marked `alone`, like [the test of the log nodes' capacity](capacity-test-measures-its-neighbours.md). Their limits and workloads are unchanged.

**Cost.** CI takes about 80 s longer.

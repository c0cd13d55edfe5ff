# The last check of upgrades, old data and the package

**Problem.** The tests upgrade between two builds of one commit, and open data that was stored once. Neither runs a real release beside this one. So a model that wrote none of the code
followed the changelog and [the manual](../docs/reference/upgrading.md) with the releases' own programs. No count was wrong, and nothing needed a fix. Many waits were over 250 ms, on a crowded machine.

## From 0.4.0 with the beam on

Hosts were network namespaces with logs of 0.25 GB, and ran `examples/small.toml` with four banks. Release 0.4.0 (69582fe8) started the cluster. Its generator played timing, two banks, the monitor and the sensors, and its Python
source played the third bank. This release's Python source played the fourth throughout, so it met old hosts too. The viewers were both releases' `halvard watch`, and the old Python package's `windows("image")`.

| shape | hosts | nodes | events a second | what it reaches |
| --- | --- | --- | --- | --- |
| quiet | 6, in three racks | 8 | 1.9 M | Batches of about 5,000 to 13,000 events. No stripe was archived before the raise. After it the new source's bank had one, of 100 MB, so it took [the path of one piece](one-piece-for-a-quiet-batch.md). |
| busy | 8 | 2 | 6.7 M | Every bank goes in pieces. |
| wide | 8 | 20 | 6.7 M | Each bank goes from two stripes to three at the raise. |

Each trial had three runs, of which one spanned all steps from going back to the raise. The first was recounted by the old program after going back, but in the wide shape, which was only upgraded and raised. In the last step, a host that archives the fourth bank's pieces was killed.

In all eight trials below, every viewer got every window of the runs, and each whole frame equalled the sources' ledgers. So did the Python viewer's sums of the two Python banks, and a sum of those banks' pixel ids in each run.
Every run passed its audit and its recount, no archive lacked anything, and no source or viewer was restarted.

The table has the longest wait in ms, from a window's end to its whole frame at `halvard watch`. K marks a step in which a host was killed for 6 s, and P one in which a host was paused as long. Other work kept the 32 cores at the load that is shown, so these are no benchmark.

| shape | commit | seed | load | before | upgrade | back | upgrade | raise | last step |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| quiet | e4e4cf48 | 556265 | 20 to 50 | 20 | 292 | 110 | 112 K | 62 P | 77 K |
| quiet | e4e4cf48 | 781185 | 120 to 510 | 89 | 290 K | 547 P | 266 | 179 K | 156 K |
| quiet | 8b516103 | 887977 | 100 to 170 | 137 | 893 K | 674 P | 416 | 304 K | 270 K |
| busy | 4862af80 | 658752 | 55 to 75 | 32 | 274 | 107 P | 64 | 42 K | 61, no kill |
| busy | e4e4cf48 | 899285 | 370 to 500 | 40 | 697 K | 3,661 | 605 P | 133 K | 177 K |
| busy | 8b516103 | 936423 | 90 to 170 | 470 | 1,163 K | 538 | 368 P | 237 K | 237 K |
| wide | e4e4cf48 | 448943 | 160 to 185 | 34 | 269 | | | 332 P | 1,254 K |
| wide | 8b516103 | 338555 | 40 to 55 | 16 | 100 | | | 374 P | 74 K |

- Even at the lower loads, the first upgrade twice took a frame past 250 ms, and so did both raises of the wide shape with a paused host. The causes were not looked for.
- During the wait of 3,661 ms, a log was full.
- **One more trial was broken off**, of the wide shape with all steps, at a load of up to 180. Early in its second upgrade all logs filled, and the beam was held back by up to 38 s. `upgrade` gave up after the 90 s that it had been allowed, and named the full log. The
  cluster then caught up by itself. The trial was ended to free its 14 GB, so its counts were not checked. The likely cause is that small logs overflow when the archivers get too little of a crowded machine, but that was not shown.
- A wrong guess: the first trial found 98 wrong images. The check had counted vetoed pulses, which the generator makes at random.

**The Kafka bridge** was upgraded by the manual's steps in mid-run, on one machine with a mock broker, at e4e4cf48. The new bridge refused to start before the raise, and the old one went on after it. The run had all 154,700 events.
When the old bridge was killed instead, the new one refused, and said what to do. After those steps the run had all 191,700.

## Data of five releases

Each of c06fc0c, 8c0f843, 14da856, f716f8f8 and 69582fe8 wrote three runs, at 4 M, 1.3 M and 0.1 M events/s, with a mask and an added histogram from the second on. It did so on one machine, and on four loopback hosts.
Its answers were kept: the runs' records, every bin, the CSV files, the recounts, and a digest of each dataset of the exports. That is 550 to 1,200 values. Then e4e4cf48 opened the data, after a full stop or, for 69582fe8, by `halvard upgrade`.

All counts, bins and CSV files were the same in all ten clusters. These values differed, beside the records' notes of the check's own recounts:

| from | what | why |
| --- | --- | --- |
| 14da856 and before | An export's `duration` is one period longer. | The changelog says so. |
| c06fc0c | The sums of an export's readings' times differ by under 1 ns. | Rounding, it seems. |
| f716f8f8 and 69582fe8 | An export is about 1% smaller. | Histograms are compressed. |

Nothing changed at the raise, or at a full restart after it. A new run was exact, the archives lacked nothing, and a reduction of an old run equalled the histogram that the old release had counted.

## A clean clone and the package

In a new clone of e4e4cf48, `scripts/demo` was exact, at the 17.9 M events/s that it chose for the free disk. `scripts/package` and `scripts/test build` passed too. The machine already had all packages and a warm compiler cache.

The Debian package depends on `libcjose0`, for the sign-on. The programs do not link Jansson themselves. Unpacked with `dpkg -x`, the program counted `examples/powder.toml` at 40 M events/s for 10 s: all 100 frames equalled the ledger, and
the recount of 399,986,154 events was exact. It served every file of its page unchanged, and the wheel read the run.

## The small cases

Of 75 small cases with known answers, which were written against c06fc0c, 72 pass at e4e4cf48. The other three end their Kafka producer and expect its silence to close the last pulses, as [other old scripts](kafka-scripts-that-assumed-guessing.md) did.

| case | unchanged | the copy | its result |
| --- | --- | --- | --- |
| `scan_during_a_bridge_outage` | The last of 50 runs waits. | `give_up_ms = 5000` | 50 runs and 7,000 events, which is right |
| `stop_of_another_run` | The user's run has not reached its preset when the data ends. | 280 pulses instead of 168 | It stops at its preset. |
| `bridge_clock` | The run waits, with 29,900 events. | `give_up_ms = 5000` | All 36,000 |

The second ends its script, so the two cases after it were run apart, at 8b516103, as were the copies.

## Not checked

Upgrades at the full rate, on separate machines or on an idle one; a C++ source that is linked to the old library; old data with bands, late events or deletions, which the tests' stored data covers; `apt install`, the service, and the packaged page in a browser.

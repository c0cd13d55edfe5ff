# What does not scale yet

None of this is built. The figures were measured on 69582fe8, and those for a million runs are extrapolated from 40,000.

| | today | what limits it | what would mend it |
| --- | --- | --- | --- |
| A search of a million runs | 51 s | A gateway decodes every run's whole record. | An index in memory would be built at every start, at the same cost. So it must be saved in the catalogue: titles, fields and sensors' means for each block of runs, and a rule for blocks whose runs change later. |
| `run list` of them | 280 s | It prints every run. | A page by default. But the release's manual promises the whole list. |
| An exporter's start, and its idle cores | 70 s, and 0.55 cores | It reads every record, and retention walks them every second. | A saved mark below which all runs are settled. |
| Marks of finished runs | 8 kB a run, which the status leaves out | Each is a file of its own. | Count them, and then pack them. Counting moves the limit of a small archive, so the long tests would have to be run again. |
| A year of pulses without events | 584 GB | See [what stays](what-stays-for-good.md). | Merging old chunks. It was not studied. |
| 200 sources at a low rate | 10 cores | Each source's batches are appended and archived apart. Why hosts are dialled 120 to 240 times a second is not known. | Shared appends. |
| 1,024 sensors | 2.5 Gbit/s for 150 viewers | Each frame has every sensor three times. | Viewers that choose their sensors. |

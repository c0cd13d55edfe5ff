# In a quick scan, a few points got their files only when the scan ended

**Seen.** In `tools/science_rows.py loop`, the slowest file took 10.9, 11.2 and 11.2 s, and the median one 1.8 s. Nothing was lost.

**The wrong guess** was one of several timeouts of 10 s. But that scan lasts 11 s. The slow files of one scan took 11.7, 9.9, 8.7, 7.0, 5.3 and 3.2 s, in the order of their points. So they all came together, at its end.

**Cause.** A job takes about 1.7 s, mostly in waiting for the archive, which secures each stream once a second. Four at a time are 2.3 points a second, and the scan made 3.3.
The exporter always took the newest run, so a point that once found no place never found one while the scan went on. In a night's scan, up to a third of the files would have come in the morning.

| option | verdict |
| --- | --- |
| Take new runs in their order. | Chosen, but not enough: every file would come ever later. Runs that had ended before the exporter came on duty, and further tries, still go newest first and behind them. So neither a backlog nor a run that always fails holds a scan up. |
| Let 16 jobs run. | Not built. Large runs would then share the disk 16 ways, and a large detector's jobs the memory. |
| **Weigh each job by its events and pixels.** | Chosen. From 4 large jobs to 16 small ones run at once. |
| A job tells the exporter when it has found its run, and only then takes a place. | Not built. It needs a conversation with the child, and waiting jobs would need a limit too. |

On an idle machine the two versions took turns, three times each. The slowest file went from 10.6, 11.4 and 10.2 s to 2.8, 2.3 and 2.2. The median one went from 1.6, 1.8 and 1.6 s to 1.9, 1.9 and 1.8, since all files are now written during the scan.
The two changes were not timed apart.

**Tests.** `ExportQueueTest`.

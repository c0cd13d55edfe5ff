# A power cut seemed to lose what a spool had synced (not a bug)

**Found by** An independent test of clients and connectors, by a model.

**How it showed** In three runs that cut the power of a spool's disk, which lay on a busy one, up to 79 pulses were missing. The test took
batches for synced by their age, and not by an outcome. It did not recur on disks in memory.

**Cause** Most likely a stalled sync, which gives the same picture. `halvard send` was given 100 pulses on an ext4 loop device, with the
ingests paused after 20, and its syncs delayed through `strace`:

| syncs take | the power is cut | outcomes | afterwards |
| --- | --- | --- | --- |
| no longer | after the last pulse | 20 saved, 80 none | All are counted. |
| 3 s | after the last pulse | 20 saved, 80 none | The 20 are counted. The 80 are gone, and declared not live. |
| 2 s | at the first `spooled` | 20 saved, 80 spooled | All are counted. |

**Fix** None. `spooled` is given only after the file and its directory are synced, so nothing that was confirmed was lost.

**Test** By hand, once for each row.

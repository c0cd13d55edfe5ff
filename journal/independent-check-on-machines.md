# The independent check on separate machines

[The independent check](independent-check.md) had only run on one machine, where a killed process loses no unsynced
write and no host is really gone. This is its `--outside` mode at f3078a2, with seed 1301.

## Method

Seven virtual hosts of 2 cores had one list of `hosts`, the product's own placement, TLS and `log_limit_gb = 1`. An eighth
of 4 cores, which was no host, played the sources and viewers with a copy of a host's `client.toml`, less `data` and
`host`. The instrument was `odd.toml` with 7 nodes and 14 workers, at 1 M events/s for 340 s. Every log node received
pieces, the replaced ones too. Throughout, the check killed its sources in mid-batch and made gaps.

In the first 41 s, two hosts were paused in turn (4 and 3 s), the leading root's host was cut off (4 s), the hosts were
split three from four (4 s), two lost power in turn, and then all seven at once. A loss of power dropped unsynced writes.
Then three hosts were destroyed in turn, and each was replaced by an empty one of its name.

| destroyed host also had | gone for | from `halvard up` to repaired | while it was gone |
| --- | --- | --- | --- |
| an ingest and a root | 46 s | 11 s | All 4 finished runs recounted and exported. |
| an etcd member | 44 s | 24 s | Three runs recounted, and one exported. |
| a gateway | about 45 s | 22 s | |

Repaired means that `archive check` passed and the status named nothing but the late and left-out events that the check's
sources play on purpose. With a host gone, each recount or export took 4 to 6 s more than it reported for its own work.

## Result

**It failed `every_pulse_once`, for one viewer,** and was not run again. Python's `windows()`, with four histograms, had
given only the first 4,701 of 17,476 pulses 90 s after the beam ended. It raised no error. The record shows that it was slow:
its pictures' sequence numbers rise steadily throughout, and it got 1,608 windows, about 300 of them after the last frame. That
is about four windows a second, where ten or more came. Why an old window's picture takes so long was not traced.

There were 369 M events, 16 runs and 8,073 frames, and the two detectors had 65 lives. Every run was audited `equal`,
recounted and exported at the end. The four exports made with a host gone had the same hashes as those at the end.
The judge's other comparisons with the sources' record found nothing.

A fourth host was then destroyed, and the other six recounted and exported all runs at once. Within the 35 s allowed,
15 of 16 recounts and 13 exports succeeded. None failed, and the unfinished ones were all on one host, which had eight to do.

A first try ended unjudged on the check's own mistake: it expected a status while every host was down. It now waits.

## Again at a7a8575

Seed 1401 ran for 240 s with `--outside` on seven separate machines. **It passed, `every_pulse_once` included.**

The faults were a pause, two partitions, two single losses of power and one of all seven, on disks that drop unsynced
writes. Repair took 12 s after the total loss of power. Then two hosts were destroyed and replaced in turn, and repaired
in 10 and 50 s. With a host gone, a recount took 0.9 s and an export 1.2 s.

There were 263,337,623 events, 15 runs and 5,531 frames, 816 of them partial. The median wait was 43 ms.
There were 508 refusals, for up to 6.7 s.

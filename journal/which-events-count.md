# Which of a file's events count

Replay took every group with an `event_time_offset` for a detector's, and nothing else in the file for a
verdict on it. It had been tried on one real file. The first SNS file that we played gave 200,042 events for
100,021, and a recount called that exact, as it was: the wrong events were saved faithfully.

The changes are 1f64a67, 46dddb7, 9e36693, 8455b45 and 8b85320.

## Public files

Each was drafted, played and exported. Every pixel of the image and every bin of time of flight was then
compared with numpy on what h5py reads. None is kept in the project.

| facility | file and source | h5py | ours | |
| --- | --- | --- | --- | --- |
| SNS | `REF_L_184980.nxs.h5`, neutrons/RefRed | 100,021 | 100,018 and 3 vetoed | The 3 are in `Veto_pulse`'s pulses. 116.412639 uAh, as the file says. 31,187 error events left out. |
| SNS | `REF_L_188298.nxs.h5`, same | 18,006 | equal | 119.8443 uAh where the file says 119.8544: two vetoed pulses have charge and no events. |
| PSI | `amor2025n004107.hdf`, jochenstahn/amor | 84,620 | equal | 1,123 chopper ticks left out. The same ticks lie again inside the NXdetector, as `monitor`. |
| ISIS | `SANS_test_reduced.hdf5`, `SANS2D_minimal.nxs`, ess-dmsc/NeXus-Streamer | 237,078 | equal | |
| ISIS muons | `HIFI00195790.nxs`, ISISMuon/MuonDataLib | 34,234 in period 0 | equal, with `--period 0` | Its other 29,913 are vetoed. |
| ISIS muons | `complete_run`, `partial_run`, `simple_test`, same | 8,122; 4,055; 4,060 | equal | |
| ESS | `minimal_example_with_geometry.nxs`, ess-dmsc/NeXus-Streamer | 7 | equal | Synthetic. Its pulse times are junk. |
| ESS | `SANS2D_minimal_with_geometry.nxs`, same | | refused | 7,014 ids for 10 times. |
| ESS | `SANS2D_reduced_with_geometry.nxs`, ess-dmsc/kafka-to-nexus | 237,078 | refused | Its events carry spectrum numbers and its detectors ids. The message asks for the map. |
| HZB | `ess_file1.nxs` of V20, garethcmurphy/metadatacreator | 0 | refused | All seven groups are empty. Most are a digitiser's records, of class NXlog, which are now left out. |
| NIAC | `example_nxevent_data.nxs`, nexusformat/features | 7,814 | equal | A cut of the SANS2D run. |
| NIAC | `NXsnsevent.h5`, nexusformat/exampledata | | refused | A template whose fields are scalars. |

That is five facilities, but only three with measured events. HFIR's files in neutrons/PyRS were too large for the copies that
we could reach, and over twenty other repositories held no event files. Mantid is not on conda-forge, so exports
still follow only a reading of its loaders.

A second search found no more. In ess-dmsc/generate-nexus-files, LoKI's `103418.nxs` and V20's chopper file have
no events, and V20's one file with events was too large for the copy. Seven other repositories of ESS, ORNL and
NIST listed no file that we could use, and searches for ANSTO, ILL, J-PARC, CSNS and FRM II gave only readers.

What the real files taught, beyond the made-up cases:

- Amor's `start_time` is local time with no zone, two hours after its pulses. Cutting at it would drop the
  whole run, or the first two hours of a longer one. So a time with no zone cuts only if it is nearer than any
  two zones are to each other.
- SANS2D's first pulse is 2.9 s after its `start_time`, so pulses are not filled back to the start.
- SNS repeats a pulse time out of order, with no charge. Logs are therefore matched by time, and by the events'
  own order only when times do not fit. Matching by position gave swapped pulses each other's charge.

## Choices

**A file's mask.** Replay could order a mask of its own, or leave the events out. An order changes the
instrument for everyone, and must be undone after a crash. So events that only the file masks are not sent, and
a draft carries the mask, so that in the usual case they are sent and tallied as masked.

**A mask that changes in a run.** NeXus has one `pixel_mask`. Writing the last mask, or the union, hides events
that were counted. We write the intersection, and move the other masked events to a group of their own.

**Two groups for one detector.** Names such as `hits` settle one writer's files only. The general test is
whether two groups have events of the same pixels in a common pulse. Pixels alone is not enough: a file may
split one detector's pulses between groups.

**Pulses that are not listed.** ESS leaves out empty pulses; ISIS leaves out those that went to the other
target. The first kind had beam and the second had none. A charge log with an entry for each pulse tells them
apart.

**Images by place have a price.** A detector numbered along its upright tubes has no two neighbouring ids in a
row, so its draft lists every id. For 1024 x 1024 pixels and 10 M events, one run each on a busy machine:

| layout | `check` | replay | recount |
| --- | --- | --- | --- |
| rows follow the ids, image on its side | 0.02 s | 59 M events/s | 73 M events/s |
| as seen from the sample (8.9 MB of draft) | 0.55 s | 30 M events/s | 18 M events/s |

We chose the right picture, and then [won the speed back](id-order.md).

## Tables

Refusing every unknown column would break tables with a column of remarks, and a list of dangerous headings
had already missed `zero`. So an unknown column is refused by what it holds: a number other than 0, or a yes.

Of 268 re-savings of four pixel tables, a spectrum map and a facility file, one was misread: `1.500` in a
table cut by semicolons, as a DIFC of 1.5. It is now refused unless another number shows that the point marks
decimals.

## Sources with no group

Replay closed every pulse for every source, so a bank or monitor that the file did not have got the whole
charge and no counts. Judging by events alone is wrong the other way: a quiet bank in ISIS's one group was live.
So the file's own statement comes first (the group's NXdetector, then its name, then being the only group), and
the ids are scanned only while some source is still unaccounted for. Liveness is by source, so a source with
several banks is live if the file has any of them.

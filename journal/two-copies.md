# Two copies of a piece

## The problem

A piece went to three hosts, though two receipts saved it and two archives kept it. The third copy lived for about 8 s, and with its relay it was a third of the pieces' bytes on every port and log disk.
Eight hosts with ports of 800 Mbit/s had a p99 of 367 to 802 ms under pauses, and 24 hosts did not keep up with the facility. A rough trial of two copies gave 115 to 250 ms on the same ports.

## What was built

| part | choice | why |
| --- | --- | --- |
| The route | The source sends to one of the first two keepers, which relays to the other. | Where the source sent both, slow generators fell seconds behind: a p99 of 4 to 11 s against 1.3. |
| A slow keeper | Another host signs in its place, and it still gets its copy, as a third. | Its node and archiver need the bytes anyway. And [the third receipt](ranking-hosts.md) was the only measure of a host that is not waited for, so this needs no pings. |
| A full network | No keeper is passed over unless it is silent. | To pass one over costs a copy. |
| A stuck archive | After 20 s, keepers fetch from each other what two archives lack. | Log nodes copy no pieces back after a lost disk, since the archive does that. With two copies and a full archive, one lost disk would have left one copy for as long as the archive stayed full. |
| The record | It names the third keeper, though that usually lacks the piece. | Readers ask only those whom the record names, so they find a late copy with no change of format. |
| Nodes | They alternate between the two keepers' hosts. With a host for each node they still use all three, and the third gets the piece as a reader. | |
| The upgrade | The places have a key that says "two copies", and placement goes by that key alone. | See below. |

`piece_copies = 3` keeps the old way, and the storms run both.

### Why placement does not ask for the level

Hosts learn a level at different times, and each judges the others' places by whether they fit its own file. If fitting depended on the level, a host that had just learned it would take every other host's places for those of another file.
So both kinds of places fit, and the change is one more step in their history, which any host makes once it knows level 4. All compute the same step.

The same reasoning found a flaw before it ran. When the file goes back to three copies, a host that has yet to reload would take the new places up, see level 4, and change them back, once for each host that reloads. So places for an
explicit three have a key of their own, and fit no file that does not ask for that.

## What went wrong

| symptom | cause | change |
| --- | --- | --- |
| By reading: a slow second keeper would never have looked slow. | A relay was charged its piece's whole wait, so both keepers looked equally slow, and set the measure themselves. | With one host behind it, a relay is not charged. That host is, and the next piece goes to two, which tells them apart. |
| A relay that signed but passed nothing on made 179 of 600 pieces late, and one window of a simulated cluster 1.4 s late. | The innocent keeper was blamed more than the relay, so the relay was forgiven first, and relayed again. | The relay of a late piece changes places with the next host for 30 s. That costs no copy. No piece is late now after the first. |
| Instruments of very different sizes put 85 workers on a host, where the mean is 60. | With three hosts to choose from, dealing the nodes had evened that out. With two there is no choice. | New stripes leave a host that has over 1.2 times the mean. It is 75 or fewer now. |
| A thirteenth instrument on 480 hosts moved 107 of the others' nodes. | The facility no longer had a host for each node, so every node left its third keeper. | Those stay while the hosts do. |

## A hot bank

With 80% of the events in one bank, two copies alone gained nothing: 1,972 ms against 1,957. The bank had one stripe, so two hosts folded it, and its pieces went to spare stripes whose keepers do not fold them. That is a third crossing.

If the bank has H bytes a second, the busiest host takes in this much of it. These are computed, for five nodes on eight hosts.

| design | busiest host | while its partner is paused | crossings | pieces a pulse, in even traffic |
| --- | --- | --- | --- | --- |
| One stripe, and spare ones | 0.7 H | H | 2.75 | 8 |
| One stripe alone | H | H | 2 | 8 |
| Two stripes, and spare ones | 0.55 H | 0.7 H | 2.75 | 16 |
| **Two stripes alone** | 0.6 H | 0.6 H | 2 | 16 |
| Three stripes alone | 0.4 H | 0.4 to 0.8 H | 2 | 24 |
| Every bank's shares on every host | 0.25 H | 0.5 H | 2 | 64, and five times the deltas |

`facility_main 1 2 --seconds 10 --hosts 8 --alone 170 --faults pause --hot-bank 0.8` gave these. Each cell has the two seeds, one run each, before the change to relays above. The simulator charges no processor time, and its hosts have
one queue for both ways. About 8 MB/s of each row are [its own](pieces-reach-their-folders.md).

| design | p50, ms | p99, ms | hosts send, MB/s | thousand messages a second |
| --- | --- | --- | --- | --- |
| Three copies | 39, 43 | 188, 83 | 253, 246 | 17.5, 16.6 |
| One stripe, and spare ones: two copies by themselves | 38, 39 | 224, 82 | 221, 191 | 16.0, 15.0 |
| One stripe alone | 542, 240 | 1,777, 388 | 166, 137 | 14.2, 12.8 |
| Two stripes, and spare ones | 44, 46 | 265, 126 | 222, 213 | 20.7, 19.9 |
| **Two stripes alone** | 39, 39 | 177, 102 | 153, 142 | 19.0, 18.1 |
| Three stripes alone | 37, 39 | 113, 150 | 162, 151 | 22.2, 21.9 |

**Wrong guess:** we expected three copies to collapse here, as they do with real ports. They did not, so these runs rank the designs by bytes and not by time. Two stripes without spare ones send 41% less than three copies, and 28% less than two
copies by themselves. A third stripe's gain is within the seeds' spread, and costs a fifth more messages at all times. With 16 hosts or more a bank had two stripes already, so there the change costs nothing.

Two stripes help only if they share no host, so new stripes are swapped until they do not. An upgraded cluster of 16 hosts or more keeps its stripes where they are, since their archives would move. There, by our count, between one bank in 8
and one in 24 has a host in both stripes.

The price is that a hot bank's archive fills four disks and not sixteen, until [terms are handed on](handing-terms-on.md).

## With real ports, the hot bank is not mended

`tools/facility_test rig --seconds 15 --faults pause`, with both changes. The machine had a load of 100 to 250 on 32 cores, so only the bytes can be trusted, and lateness itself adds to those. Each figure is from one run, and no count was wrong.

| ports, Mbit/s | traffic | p50, ms | p99, ms | bytes an event |
| --- | --- | --- | --- | --- |
| 800 | Even | 315; 67 | 1,305; 1,735 | 9.7; 9.5 |
| 800 | 80% in one bank | 1,160; 1,246 | 2,190; 2,278 | 8.4; not noted |
| 2,000 | 80% in one bank | 32 | 545 | 8.3 |

Three copies took 12.2 bytes an event in even traffic. The aim for the hot bank was a p99 of 150 ms at 800 Mbit/s, and it is missed: the wait is as long as before, and nearly all of it is before ingest. The usual frame is quick on wide ports under
the same load, so the ports are probably the limit. The larger stripe's relay sends 60 MB/s of its 100, and a leading root on that host would send 35 more. We did not check that. Three stripes, or the first design below, would make the 60 into 40. [Three were taken later](hot-bank-on-narrow-ports.md).

## Not built

- **Spare stripes that each have one folding host as a keeper.** That would give 0.4 H with two crossings and no more pieces in even traffic. It needs the spare stripes' keepers planned anew, and so moves their archives.
- **Pushing the late copy.** Both holders would send it. A keeper that fetches gets it once, and paces itself.

## The model

`model/pieces.pml` never counted on a third copy, so its safety stands. `LATE_COPIES` adds copies between hosts at any time, also of a twin, and is safe in 11,078,398 states with two batches. With `STUCK` archives, every listed piece must end on all
three hosts though a disk is lost. A late copy that overwrites, and one that is offered only once, are both caught.

# Handing terms on

## The problem

Twelve instruments have 192 busy stripes, each archived beside its first two log nodes, which were neighbours in one ring. So on 480 hosts the fullest archive had 2.35 times the mean,
and a lost disk had only two others to be copied from. The new entries must stay where they are, since the archive [takes the log's files over](bytes-land-once.md) there.

## How it was measured

`many_hosts_main` runs the real archivers of a planned facility in the simulator. Each stripe and each frame stream is played as a plain stream with its planned keepers, and with entries in proportion to its traffic.
Ports carry 460 MB/s, and during a repair each byte stands for 8,000. Disks cost 0.1 to 5 ms a step, whatever its size. A repair's time leaves out the 10 s for which a silent host is awaited.
Nothing here was measured on separate machines.

## Options

Those without figures were not built.

- **Terms in the log,** as [planned](where-archives-lie.md): sources send each term's pieces to other log nodes. A stripe's first copy belongs beside the node that folds it, so half of all bytes could not move,
  and a stripe of three nodes alone is 1.5 times the mean.
- **More stripes.** Each costs messages in every pulse.
- **Give each term a home by a hash, and always move it there.** That writes every event five times again, also on 48 hosts, where little is wrong.
- **A table of where terms lie.** It could be lost, stale or restored.
- **A fixed order for each term, and moves only where needed (taken).** Who may drop a copy follows from the order alone, as before. Whether a third copy is made follows from how full the disks are, and a wrong view there only wastes a copy. Nothing new is stored.

## What each change gives

On 48 hosts, with three hosts lost in turn. The short runs have a sixth of the data, so that the second or two which each hand-over takes to start weighs more.

| design | fullest over mean | copies moved | pairs that share data | repair in short runs, MB/s | in long runs |
| --- | --- | --- | --- | --- | --- |
| Neighbours in one ring | 1.35 | none | 4.3% | 437 to 541 | 445 to 549 |
| A ring of each instrument's own for second keepers | 1.30 | none | 17% | 653 to 1,018 | |
| And handing on | 1.06 to 1.10 | 10 to 11% | 37 to 51% | 855 to 981 | |
| And no rest while copies are short | 1.08 | 9% | 40% | | 1,737 to 1,934 |

That is 15 times the 115 MB/s that one peer had given on real processes. **Against the old design in the same simulator it is only 3.6 times,** since that already ran a lost host's eight streams at once from its two neighbours.
Twelve partners in place of eight should give five times, and move more. That was not tried.

| hosts, instruments | fullest over mean | copies moved | pairs that share data | repair, MB/s |
| --- | --- | --- | --- | --- |
| 12, 3 | 1.06 | 8% | 77% | 791 |
| 24, 6 | 1.09 | 6% | 55% | 1,533 |
| 48, 12 | 1.08 | 9% | 40% | 1,737 to 1,934 |
| 48, 12 in four racks, each with 0.7 of the last one's traffic | 1.10 | 13% | 48% | |
| 480, 12, before | 2.35 | none | 0.2% | |
| 480, 12, over 32 terms | 1.15 | 66% | 4.3% | not measured |

A copy that moves is written once more. So an event is written 3.2 times on 48 hosts, and 4.3 times on 480, where each disk has a tenth of the work. Past 48 hosts a repair's rate stays, and its time falls with the data on each disk.

## The odds

On 48 hosts, two disks that are lost together now share data in 40 to 51% of the cases, where it was 4.3%. The part rises with the number of terms that are kept. They then share at most an eighth of a disk, where it was half.
For independent failures, some loss is therefore about three times as likely: ten times the pairs, for under a third of the time. The bytes that are lost on average fall to under a third.
That is the price of a quick repair, and it is why partners are not multiplied without limit. No pair is within a rack.

## Second keepers

A ring of each instrument's own lets a 49th host part only one pair of each. But a stripe whose first keeper moved then changed its second too: 4.4% of all archives moved for one more host, and 30% for twelve,
against limits of 4.1% and 26%. The one ring had passed only because new hosts join it side by side. So the places now record second keepers, which stay unless moving evens the load out.

Spare stripes followed their source's seat, so a 49th host moved a tenth of them. They now borrow the keepers of the instrument's other stripes. A source then links to up to 48 log nodes, where it had about 19. The wait with a hot bank was not measured again.

## What went wrong

- Each hand-over takes a second or two. One term at a time was too slow for a storm's small terms, and would have been for a year's expired ones. Small ones now go together.
- An heir that restarted compared its history only with the planned three, who may hold none of its terms. It now hears the other heirs first. That made it wait 10 s for a lost host, which a storm caught, so it takes the word of one that has already waited.
- Heirs that only hold did all that a keeper does, ten times a second. They now look once a second, and speak every third.

## Left open

- What an archiver says that it holds has a range for each term that it has been handed, even once that has expired. That is about 1,300 for a stream after a year on 480 hosts. Its cost was not measured.
- A live backup can miss a term whose two copies both move meanwhile. A second pass finds it.
- A log reader that finds a closed term with none of the planned three asks all archivers, and not the heirs first.

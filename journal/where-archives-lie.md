# Where archives lie

## The problem

Each stream had three archivers, fixed by the facility file: two keepers and a spare. Only their copies counted.
A model that played the operator, on hosts in network namespaces, found what that costs when nobody is there:

- **Hosts lost far apart.** Of nine hosts, a stripe's three were lost one at a time. The first loss was repaired. After
  the second the log was never trimmed again, and all saving stopped. After the third a finished run was gone. Six
  sound hosts had room throughout.
- **One full disk.** A spare did not stand in for a full keeper, since disks were taken to fill together. They do not:
  on 480 hosts the plan gives one 2,103 GB a day, and 86 none. With a log of 0.06 GB, two instruments on six hosts
  stopped 27 s after one archive filled.

Reading the code for those showed three more of the kind. Copies were counted by host, so a keeper and a spare in one
rack could let the log trim. An archiver that was cut off took its own plight for a loss, and advised writing sound data
off. And a stripe existed only if the facility file said so, so one that the file had forgotten was missed by nobody.

## The design

**Any archiver may hold any entries of any stream. The plan says only where they are wanted first.** Five rules follow.

| question | rule | code |
| --- | --- | --- |
| Who comes next? | Each stream has one order of all archivers: the planned three, the others by a hash with racks taking turns, and then the retired. | `log/archiver_order` |
| Who takes new entries? | The first two that work and have room, by the rule for racks. A third stands by. One that another counts on takes them too. | `archive/succession` |
| What may the log give up? | What sound disks hold for two witnesses, wherever those are. With three racks or more, a witness is a rack. | `archive/copy_count` |
| What is copied? | A taker copies what is not as safe as it can be without it. A keeper with a quarter of its room free copies all. | `StreamKeeper::missing` |
| What is dropped? | Off duty, what is as safe as it can be with two that come earlier in the order. | `Partners::surplus` |

Safety needs no agreement on who the takers are. Wrong views only make extra copies. Dropping goes by the fixed order
alone, so of an entry's holders the first two never drop it. While hosts have different facility files the orders
differ, so a holder counts only if it comes earlier by the rank that it gives itself, too.

Nothing records where copies are, and so no such record can be lost, stale or restored from the wrong backup. Holders
speak to the head of the order, and readers ask in that order. The price is that **a loss takes the word of every
archiver**. The advice to write off, and the order itself, wait for a dead host to be taken out of the file.

An archiver speaks only to the planned three and to those that speak to it. If one of those is missing, it asks one
more each second. That one answers with its room, and takes part only if it is then called. So a sound cluster has the
links that it had before. If all of a stripe's archivers go at once, the log nodes that hold its pieces call others.

Which streams exist is taken from the log. Each record counts the pieces of every stripe that was ever used, and the
archivers of a source's first stripe look after any that the plan lacks.

## Options that lost

None of these was built.

| option | why not |
| --- | --- |
| More spares, as the log's eight followers | It moves the limit, and each spare reads its source's records all the time. |
| Every archiver hears every other | 480 hosts would have 229,920 links, and a start already grows with the square of the hosts. |
| A table of holders in etcd | Trimming and repair would stop with etcd, and all that etcd holds must be possible to rebuild. |
| The supervisors take a silent host out of the plan | It needs a majority and minutes of patience, while the log fills in about two. It does nothing for a full disk. It is still wanted for the other roles, and then only changes the order. |
| Count copies wherever they lie, and never move any | Every restart would leave a scrap on another pair of disks for good. |
| A full keeper hands all its entries on | Its old copies are sound. Moving terabytes would fill the next disk. |

## Wrong guesses

- A keeper used to say that it did not work while it could not hear the other, which brought the spare in. With one
  keeper dead for good, the survivor would then never have counted as a taker. Now each names the two that it counts on.
- An archiver that was called in first presumed for 10 s that the planned three work, as those do at a start. So it
  searched for nobody, and then took itself for a taker. A test found three copies in one rack. It now searches at once,
  and for those 10 s acts only on its caller's word.
- The order's tail was a plain hash. The one that stood by was chosen for its rack, stepped in, copied the history, and
  was then displaced by an earlier one of the lost host's rack. The stream lay on three hosts. Now racks take turns.
- A roster change used to close and reopen the whole archiver, as background work shares the list of streams. Calls
  come too often for that. The directory now lists every stream that it could come to hold, which takes no files.

## How the next steps fit

This part was written before any of it was built. [Handing terms on](handing-terms-on.md) took another way than the one below. A copy is a range of one stream's offsets at one site, and every step keeps that.

**The archive takes over the log's files.** A stripe's keepers are beside its first two log nodes, so they come first in
the order and can adopt files in place of fetching. That is another `Feed`, and changes no rule above. The log must
then write one stripe of one source to a file, and the table that gives pieces their numbers comes later, with the
records. A file that the log and the archive share is one copy, and `CopyCount` never counts a log node. Every other
taker fetches, as now. `Progress::takers` already tells log nodes who the takers are, so pieces can follow them.

**Work follows the traffic.** An archived stripe is a source, a number and a count of pieces. It knows nothing of
shares, so neither a new deal of shares nor a cut by size moves any archive. If a batch may use any of the instrument's
stripes, give stripe K of every source the same plan, and let a record name the stripes that it skips. The directory
has 16 for each source already. A stripe should then be opened only once its count is above 0, and one reading of a
source's records should serve all its stripes on a host.

**Disks fill evenly, and repair is shared.** Twelve instruments have about 200 stripes, so whole streams cannot fill
480 disks evenly, and a lost disk has only its ring neighbours to copy from. Cut streams into *terms*: a record at a
barrier says from which offsets on each stripe has other planned archivers, and their log nodes take its pieces. Choose
those by free room. Old terms keep their order, so evening out moves no byte. `Succession` is then made for a term, and
`Holding::rank` is stated for each. The five rules apply to each term as they stand.

How many partners a host has, S, is the trade-off. Repair is S/2 times as fast as today, and two disks that are lost
together share data in S of N-1 cases. On 48 hosts S = 2 gives 4%, and S = 10 gives 21% for a fifth of the time and a
fifth of the data. So for independent failures the odds of some loss stay the same. For failures at one moment they
rise, but no pair shares a rack.

**Healing by a recorded decision** retires a host in the roster. Its streams have moved on by then. The new plan should
name the next in each order, so that nothing is copied twice.

**Retention and quotas.** A quota is `Room::kNone` for one instrument's streams. Deletions pass between all that have a
part in a stream, and a newcomer strips what it copies once it has the list.

**New banks and retired sources.** A stripe that leaves the plan is now kept and checked, but takes no pieces from the
log. So record each source's stripes, and never lower their number while log nodes may hold pieces.

## Left open

- A stand-in that is over 80% full copies no old entries if no third archiver has room. Doing so would stop all saving.
- With one dead host in the file, a real loss elsewhere cannot be written off until that host is taken out.

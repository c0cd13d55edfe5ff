# Trying to break pieces

Pieces differ from the first checked design in three ways: receipts are signed and go by way of the source, a keeper drops
only by a release mark, and no boot is recorded. So the first model no longer proved anything about the code. It was
rewritten, and a simulation was added that counts copies on the disks.

## Faults found

All are mended in c9d9337. Reading found them; the first four are broken variants of the model.

| fault | effect | mend |
| --- | --- | --- |
| A reader skipped keepers that its roster lacked, and called the piece gone. | An archiver that had not heard of new hosts released the piece unarchived, and its keepers dropped it. | A piece is not gone until every listed keeper has been asked. |
| A restarted host believed the first source that spoke, which may be a replaced life. | It was called repaired while the present life held receipts of the lost disk. | Only the life that the log has counts. |
| It believed an archiver that said "the life has ended", which may be an old life. | The same. | It surveys the log first, and waits for the archiver to have read that far. |
| One archiver's word was enough, and that may rest on what the other held before its disk was lost. | The same, with both disks of a host lost. | Both must confirm. |
| A source that never reached the host never ended the repair. | It would have been a complaint for ever. | A source runs at most 512 batches ahead, which bounds its receipts. |
| `status` said nothing during the repair. | An operator could take a second disk too soon. | It is a problem in the log node's report. |
| A host took pieces of stripes that no archiver keeps. | A token's holder could fill the journal without limit. | They are refused, as are life 0 and pieces larger than a batch. |
| While a restarted host compared a piece with an earlier one of its number, it denied having the earlier one. | A false "absent". | It reads the disk. |

## What ends a repair

- **The release mark,** as at first. It waits 12.5 s so that replays find pieces on log nodes, and every restart would
  show as a problem for that long.
- **Asking archivers to release at once,** as a full disk does. With a host failing every 5 s, every replay would read archives.
- **A second mark, "in two archives now".** Chosen. It is never stored or merged, since it may fall.

Calling a host repaired when all that is *listed so far* is archived was rejected: a paused source can return with two
receipts of disks that have both been lost since, and be told that its batch is saved. The price is that a source that died
without signing off keeps a restarted host unconfirmed until it returns or is closed.

## The model

The first rewrite passed no search in 60 s. Three steps that only remove help made it small: a piece gets no third receipt,
none is stored once it is settled, and hosts drop at once. Frames and early folding left the model, as the code folds
nothing before its record commits.

| switches | states | in |
| --- | --- | --- |
| 2 lives, 2 batches, 1 lost host | 6,334,082 | `model/check` |
| The same, `PROGRESS` | 1,171,718 | `model/check` |
| 1 batch, 2 lost hosts, `TWIN` | 1,522,194 | `model/check` |
| 2 batches, both in flight | 8,814,479 | `--large` |
| 2 batches, 2 lost hosts | 17,275,720 | `--large` |
| 3 lives, 1 batch, 2 lost hosts | 4,645,239 | `--large` |

Eighteen broken variants and the witness fail. The part in `model/check` takes 47 s on one core.

## The simulation

Every block of events is unique, so the judge needs no names from the protocol: every 200 ms, and when `status` first turns
clean, it finds each acknowledged block on the hosts' synced disks. Eight bugs are planted in the real code. Random storms
catch the four that cost a copy. The other four (no hedge, pieces by number, a replaced source, a lagging archiver) each have
a scenario. Two of the first 600 seeds failed, both from the test's own source sending its last batch twice.

Then 1,200 further seeds passed.

Of 100,000 more, five failed. In 2022227 and 2088201 a reader called events gone that were on a disk all along, and got them
at its next try. The only copy was with an archiver that had just started, and showed nothing until it had checked its history.
A read began before that check ended and found nothing; the answer was made after it, and so said "absent" for "unsure". Now it
is unsure if it was filling at either time. The log's own reads judge by what is held at the answer, and had no such gap.

In 2047326, 2074311 and 2079234 a log node waited for ever for a source that had signed off. A sign-off with pieces took two
records, and a takeover between them lost the one that ends the life. Such a batch now goes inline, so one record does both.
Writing the second at a takeover would not do: no ingest takes a stream over until a source or a command comes.

## The whole system's storms

Of 4,800 seeds (2,000 plain, 1,000 meddling, 1,000 restarting, 800 narrow) none miscounted, but five took 6 to 8 s to
complete their windows after healing. In the two that could be traced, a relay had signed without passing a piece on, and the
source's hedge waited 2 s, several times in a row. `Patience` limits what one delay can add, but the hundreds of pieces that
one outage held up each added theirs, and took the wait from 20 ms to its limit at once. Now a delay counts as at most twice the
wait that its own work began with. All five pass, as do 1,000 plain and 300 narrow seeds of the same ranges. A change of timing
redraws a storm, so at this rate of failure that is weak evidence; the unit test shows the mechanism.

## Left open

- A relay does not tell the source when it has not passed a piece on. The source learns it only by its hedge.

Three more were closed later: see [last-losses.md](last-losses.md).

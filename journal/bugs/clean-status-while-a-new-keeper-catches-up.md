# The status is clean while a lost keeper's successor catches up

**Found by.** `test_hosts_are_added_drained_and_lost_while_a_source_with_a_token_sends`, once, at a load of 100. Two hosts were lost, one of them drained, and the status was clean. Some seconds later `halvard archive check` said that 384 and 272
entries of one bank's two stripes were in only one archive. Nothing was lost, and the status after the test was clean again.

**What the evidence shows.** The second archive of those stripes was on the host that was not drained, so the drain is not at fault. `archiver-0` took its place, as in two runs that passed. It had repaired 1,919 entries by the end.
Archivers log neither a new plan nor a repair, so the logs do not show what it knew when the status was clean.

**Two causes,** by reading, and each repeated in the simulator.

- Only the archiver that lacks entries reports them, and it takes those past its own end to be in the log until it hears otherwise. But the log may have let them go on the lost keeper's word. An archiver that starts proves first that it has all that was
  committed until then. One that a new plan made a keeper while it ran did not, if it had the stream open already, as a spare or a former keeper has.
- An archiver looks for a new plan once a second. Until then it reported by the old one, in which the lost keeper's last word counts for 10 s.

**Fix.** A new keeper makes the same check as after a start, and says so until it is done. That also counts as filling, for the guard against taking out a host too soon. An archiver whose plan has been replaced says so.

**Tests.** `ASpareThatTakesALostKeepersPlaceIsNotCleanUntilItHasWhatThatOneHad` and `ArchiversAreNotCleanByAPlanThatHasBeenReplaced`.

**Not known.** Which of the two the failed run met, or whether it was a third. The first fits better, since the logs suggest that the status was clean 3 s or more after that host had the new file. We did not find why the archiver would have been so late to
hear of the release, nor that [two copies](../two-copies.md) of a piece have a part in it. Two more runs, with a status and a check every second, did not repeat it.

**Still open.** With the fix, the test passed once and failed once, at a load of 400, where the status was not clean within 90 s. Log nodes were still copying too, and frames took 16 s. But the same archiver was still taking over the same two stripes, and
at one moment reported nothing else. It had repaired 6,830 entries, and its holes grew as the log let go. So its check seems never to have found where the stripes ended: either the survey of the bank's stream did not finish, or its `StripeIndex` did not
read on.

**Can the check wait for ever?** We read its three stages for that, and found no way, so the cause is still not proven. The problem's sentence now names the stage.

| stage | what it needs | finding |
| --- | --- | --- |
| The survey | With two log nodes silent, as here, an up-to-date read of etcd, which is given about 1 s. | The likeliest, since frames took 16 s. It asks again without end. A log node answers every question, and a lost link asks anew. |
| The index | To read the source's records up to the survey's bound. | Each search ends, and each ends further on, however much the log lets go meanwhile. `ItReadsOnThoughTheLogLetsGoOfMoreDuringEachStepOfItsSearch` gives each step 30 s. Shared readers leave a party that meets a gap. |
| The copying | The entries from where the log begins to that end. | They become fewer as the log lets go, so holes that grow cannot hold it up. |

The growing holes need no stalled index. A follower starts again whenever the log lets go of its next entry, and with 16 fetches under way it cannot take 60 pieces a second once one takes over 0.27 s. Repair then does its work.

**Wrong guess.** That an archiver which is too slow to answer leaves the status clean. It is named as a problem.

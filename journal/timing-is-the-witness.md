# After a restore, the timing stream is the witness

## The problem

A restore may keep newer archives, and it never takes the runs' files back. Both then hold things that the cluster has undone. Four wrong answers were left, and three were known only from reading. Tests then showed each on the released program:

| case | what the released program did |
| --- | --- |
| [A deleted run is stopped while the archivers are away.](bugs/restored-run-is-filed-without-events.md) | Its file had none of its new events, and was final. |
| [A source of sensors stays away.](bugs/restored-run-takes-undone-events.md) | The run's file had a reading that was undone. |
| [The backup is over 512 deletions old.](bugs/restored-run-hides-its-new-events.md) | The run could not be exported. |
| [A deleted run's file grew after the backup.](bugs/restored-record-misstates-a-deleted-runs-file.md) | The record kept the old size and checksum. |

The first two have one cause. Something counted until the log contradicted it, and a log that has not come so far contradicts nothing.

## The design that was not built

The plan was that every start after a full stop writes an entry with a random id into every stream. Entries, deletions and labels would name the start that they follow. We dropped it by argument, so it has no figures.

- The marks alone mend only the second case. The others need the names, so every record and every label would change.
- No process knows that there was a full stop. An ingest would have to take over every silent stream whenever it starts, and would fence live sources if the other ingest is only paused.
- Today an operator who starts the wrong log directory can stop again, and nothing has moved. With marks, the archivers would set the newer entries aside at once, and the right log has trimmed those.
- A run could finish before a silent stream had its mark, unless timing waited for all the marks.

Ending each stream where the live log ends was weighed too. It fails once the cluster is stopped, since a log node's note of its commit point may trail.

## The rule

The timing stream already records all that matters, and it goes on whenever the instrument does. So the burden of proof is turned round: a thing counts if the timing stream has it.

| what | counts if the timing stream has | code |
| --- | --- | --- |
| A deletion | Come to its landmark, with no other entry there. | `deletions_for` |
| A source's entries | Their join. A source saves nothing before its join is committed there. | `find_entries` |
| What an archive holds beyond the log's end | Not gone on: it has gained no entry since the archiver started, and no source's stream has forked. After that it is set aside. | `HistoryCheck::has_gone_on` |

A run can finish without a stream going on only if its source had signed off or never joined. So the second row covers every stream that the log cannot contradict. None of the three needs a new record, and they hold for data of any release.
The third also lets the status become clean though a source stays away for good.

At first the third had no exception, and three simulated restores lost new events by it. The first releases' deletions have no landmark, and are forgotten by the pulse of a stream's first new entry.
A stream that was set aside on timing's word had none yet, so an undone order took its events. An archiver that has such an order still waits for each stream.

While nothing has gone on, the history has not forked. An old run that is exported then may have late readings that came after the backup. They are true readings of its own pulses.

## An archiver that comes too late to see timing grow

At first "gone on" meant only that an entry came after the archiver's own survey. A test that paused the archivers over two short runs found the hole. They came back to an idle instrument whose timing stream
ended short of an undone order's landmark, and waited for one more entry. Meanwhile they took none of the new events that the order covered, and a recount without a log node called the new run damaged.
No count was wrong, and more pulses cured it. Each further undone landmark needed an entry of its own, too.

The evidence was at hand, since they had just set timing's undone entries aside. Now an archiver that sets aside entries of any source's stream knows that the instrument has gone on (`Deleter::note_fork`).
A landmark beyond the log's end is then absent, and silent sources' streams are set aside as well. Each landmark is still looked up in the log, so one that is there is never forgotten.

- Timing's own stream was the first idea, but is too little. With three hosts, an archiver may hold a bank's stripes and no timing. A source saves nothing before its join is in the timing stream, so its stream is as good a witness.
- The frame stream is no witness. A root can make frames from entries that the copy had, in a log that may be the wrong one.

That finding is not saved. So an archiver still waited for timing's next entry if none of its sources' streams had forked, or if it died between setting them aside and saving its list of deletions.
Both cases were known from reading only. `IdleAfterRestoreTest` then showed the wait, for a spare with an undone order and for keepers with a silent source's undone entry.

| option | why, or why not |
| --- | --- |
| Archivers tell each other that they have seen a fork. | The finding must not outlive the next restore, so it could only be kept in memory. One more full stop would lose it. |
| Go by `writer_from`: the log has passed the first entry of the landmark's writer. | It holds only for orders of level 4, and only if the new history has come that far. |
| Each archiver saves landmarks of timing. | Every archiver would read every instrument's timing for good, and old archives have none. |
| Compare times. **Chosen.** | All of a copy's entries are older than anything that came after it. It needs nobody else, and survives any restart. |

So `TimingWatch` also reads timing's last entry. The instrument has gone on if ingest took that later than the archive's last entry of a source, or later than the list of deletions was last saved.
Stripes already went by such a comparison. The list is never saved while it is unchecked, so its time is that of the history that gave the orders.

No answer rests on the clocks. What the log lacks is not of its history whenever it is set aside, and each landmark is still looked up. A clock that is ahead brings the old wait back.
One that is behind by more than the time from the backup to the undone thing takes away an operator's chance to notice a wrong log before anything is moved.

The wait also stays for a list that 69582fe8 saved, which has no time. The status says what it waits for, and the log keeps the events meanwhile.

## Folding

A summary of old deletions has one landmark, so it must not span a backup. A backup is made at a full stop, and the timing stream has a new writer after each. So each timing record names its writer's first entry.
From format level 4 on, an order carries that of its landmark, and only orders that share it are folded together. That costs a summary of about 100 bytes for each takeover. Orders that were given at level 3 are folded as before.

The first idea was to go by the start under which an order was given. That is wrong: the order for a run's first pulse is given after the backup, and must outlast the restore.

Cutting an undone order at the backup's pulse, instead of forgetting it, would also free [the last seconds](bugs/restored-log-brings-deleted-events-back.md) that are archived again. But a source may not have sent
its events of those pulses by the backup, and they would be deleted as they came. So that stays as it is.

## What is not checked

No storm restores a whole cluster, so none reaches these cases. The tests with real processes are in `tests/e2e/test_restored_silent_sources.py` and `test_restored_files.py`.

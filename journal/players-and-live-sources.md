# Tools that play data leave live sources alone

## The problem

The newer of two sources with one name carries on. That is right for a readout that restarts. But `replay` and `generate` joined
in the same way. An independent test by a model replayed last night's file while today's run counted: the readout was thrown off,
12,000 old events entered the run, no gap was listed, and the recount said "exact". With `--run` the replay refused, but only after
it had displaced the readout.

## Options

Only the last was built. The others were rejected by argument.

| option | why not |
| --- | --- |
| Ask a gateway which sources are connected. | Its answer is a report that may be seconds old, and a source can join after it. |
| Only a flag in `Open`, which the ingest checks. | No race, but a tool joins several sources. If the third is live, it has joined two and must sign them off. Each refused `Open` also takes the stream from the live source's ingest for a moment. |
| Reserve all streams, and then join them. | A reservation needs a time limit, and would hold a real readout up for the sake of a tool. |
| Ask each stream's writer, and then join on condition that the answer still holds. | Chosen. |

The question goes as a command, so it is forwarded to the ingest that has the stream, and the source is not moved. It is answered once an
entry has committed, so no stale writer answers. The tool then names, in each `Open`, the only life that it may replace. The ingest compares
and replaces in one entry. The same answer says whether a run could start and which pulse comes next, so those refusals also come before any join.
The generator used to empty its ledger before it joined, so a repeated command would have emptied the running one's. It now asks first.

## What is live

"Connected" was the first idea, and is wrong. A readout that is cut off or restarting has a backlog, and a replay that closed its pulses would
shut that out. So any life that has not ended is in the way.

That alone would make every killed `generate` block the next. So a tool says in its `Open` that it plays, and the state keeps that. Such a life
is gone once the stream's writer has been without it for the 3 s after which timing counts as silent. Without that wait, a generator that was moving
from a dead ingest could be displaced.

## Costs and limits

- A generator that follows a killed one at once starts up to 3 s later.
- A script that leaves a source without signing off, and then plays, needs `--displace`.
- If a source joins in the milliseconds between the question and the joins, the tool refuses and signs its other sources off again. It has sent nothing,
  but the join of a killed player's source is then ended.

**Tests.** `tests/ingest/displacing_test.cpp` and `tests/e2e/test_players.py`.

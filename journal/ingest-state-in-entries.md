# Ingest keeps its whole state in every entry

## The problem

A killed or paused ingest has about 200 ms to be replaced, and its successor must know the source's
last batch, its watermark, its open pulses and its join. For the timing stream it must also know the
pulses not yet in a window, the planned commands and the answers already given.

## Options

| option | a takeover reads | why not |
| --- | --- | --- |
| Replay from the last barrier | up to a barrier interval of entries | The time grows with the interval, and needs a reader to catch up first. |
| State in etcd | one key | It cannot change in one step with an entry, and would put etcd on the path of every pulse. |
| **State in each entry** | the last entry, which recovery fetches anyway | It costs bytes: some tens for a detector, a few kilobytes for timing after many commands. |

Only the third was built. Its rule is that one change of state is one entry, so whichever entries
survive a takeover, the last is a sound place to go on from. Settings can be large, so the state only
says where they are, and windows are cut while they are read back.

In simulation, over 100 seeds, the first batch after a kill is acknowledged in 11 ms (median; worst
13), and after a pause in 60 ms (worst 63).

## What had to be in the log, though it seemed not to

- **Refusals.** If batch 5 is refused, 6 is saved and the refusal is lost with its ingest, "saved
  through 6" makes 5 look saved. So a refusal is an entry too, and stays in the state until the source
  shows that it has heard.
- **Answers that change nothing.** A writer does not know that it is stale until it appends. So even
  "no run is going on", and the standing given to a source, wait for an entry to commit.

## Joins

A join touches two streams, and either writer can die between them. The first sketch had the timing
writer add 1 to the source's count. A delayed repeat would then raise the count past the source's
sign-off, and windows would wait for ever. Now the join carries its number (the last saved sign-off
plus 1), and the count only rises to it. A repeat does nothing, and an operator's order needs no word
with the timing stream: it adds 1 to the sign-off, which covers a join that is half done.

## Three bugs that simulation found

1. Answers to commands were forgotten after an hour by the wall clock. A successor with a wrong clock
   forgot them at once and started a run twice (`Storm`, seeds 443 and 1040 at the time). They now age
   by entries.
2. A source died while its takeover was stuck. The takeover finished later and evicted the source's
   next life for good. A new life now replaces only the session that ingest has named to it.
3. A live source won its stream back so quickly that a newer one under its name never finished
   joining (`Rivals`, seed 5). The pause before retaking now grows with recent losses, and no longer
   starts afresh with each win.

# Checking the log

## The simulation

Each seed runs the real writers, readers and log nodes through two storms of 40 faults. The seed also
picks the kinds of fault and their pace. Gaps are drawn on a doubling scale from under a millisecond to
a second, so that faults fall inside takeovers. The judge sees only what clients were told.

In each storm one node is weak: only its disk is wiped, rolled back or damaged. Between storms
everything must return to three copies, and then another node may be the weak one.

Seeds 1 to 100,000 pass: 32 million entries, 1.1 million takeovers, 270,331 power losses
and 539,692 empty or old disks. That took 57 CPU-minutes. Each run has one stream.

| planted bug | seeds of 1,000 with a wrong answer | only stuck |
| --- | --- | --- |
| acknowledging before the sync | 30 | 57 |
| no fence | 922 | 7 |
| trusting an empty disk | 32 | 9 |
| serving before the commit | 506 | 3 |

## The model

`model/log.pml` covers fencing, recovery, quorum changes and operators' orders, with every step free
to be delayed for ever. It leaves out repair, trimming, and a recovery's use of the commit
point that the nodes know. The simulation covers those.

| entries | restarts | quorum changes | states, all safe | |
| --- | --- | --- | --- | --- |
| 1 | 2 | 1 | 1,265,040 | in CI |
| 1 | 1 | 2 | 4,642,514 | in CI |
| 2 | 2 | 0 | 3,795,924 | in CI |
| 1 | 2 | 2 | 27,871,538 | `--large` |
| 1 | 3 | 1 | 4,408,528 | `--large` |
| 2 | 1 | 1 | 62,637,836 | `--large` |

It has since gained [readers](log-two-of-three.md) and appends to former quorums, and these are its present sizes.

Eight broken variants each lose an entry. A ninth shows that the model can reach a seal after every
kind of event, so that "safe" does not mean "stuck".

## What was found, and by what

Neither the simulation nor the model found a safety bug. Every bug was one of progress, and the
simulation missed two of them at first because it did not ask.

- **An archiver that started before its stream never released anything.** It kept its first reading
  of the chain, and only a swap would have refreshed it. A scripted test found this. The simulation
  had passed 20,000 seeds without ever asking whether anything was trimmed.
- **A late write brought back trimmed entries for good.** With that check added, seeds 1849, 2214 and
  2382 failed at once. Nodes now trim on a timer. (The simulation has changed since, and those seeds
  play differently.)
- **Acknowledged entries stayed hidden if no writer returned.** Stop a cluster just after a run, and
  the last commit point was in nobody's notes. Real processes found this, after 100,000 seeds had
  passed: the simulation always supplied a new writer. Now half its storms end with none. Log nodes
  recover such a stream themselves (`src/log/orphans.cpp`). Our first version of that would have let a
  node that was only cut off displace a healthy writer, so it now needs another node to confirm that
  the stream stands still.

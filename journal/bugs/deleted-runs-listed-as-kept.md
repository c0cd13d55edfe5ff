# Deleted runs that were listed as kept

In a long run of `test_unattended.py`, `run list` said `kept` for every run from 200 on, 90 of them, while `recount` said that retention had
deleted them. The short form never showed it.

The archivers write a run's note of deletion after a rest of 3 s, which leaves a command time to write its own. Every change of the list of
deletions began that rest anew. Retention made 1,022 deletions in 29 minutes, of runs, frames and events outside runs, so once no gap was 3 s
long, no note was written. The rest now runs from the first open deletion, and a pass that is cut short goes on at once.
`ADeletionIsNotedThoughOthersKeepComing` pins it. The cause was read from the code and the rate of deletions; the long run was not repeated.

# A player returned before its run was counted

**Seen.** Once, under TSan, `test_growing.py` replayed run 4 with `--run`, got exit code 0, and found three quarters of its counts in run 5.

**Wrong guess.** That the run began after the first replayed pulses, or stopped before the last, which would have been a loss.

**Cause.** `replay --run` and `generate --run` returned once every pulse was saved. Counting follows a few milliseconds later, so the next
command nearly always finds the run finished. Here it found it running, with three of its four windows. To tell this from a loss, the same file was
replayed 60 times, with the workers paused near the end of every other one. 19 answers were short, each of a run in the state `running`, and all 60 runs were
exact once finished.

| option | verdict |
| --- | --- |
| **Let the test wait for the run** | Chosen. The manual says that a player returns once its pulses are saved, and the answer said that its run was still running. Every other test of a replay waits. |
| Let a gateway hold answers about a run whose pulses are all saved | It would have to ask the ingests on each request, and a live run must be readable while workers are down. |
| The player waits, as `run stop` does, unless it has `--no-wait` | Built, and taken out again: [the patch](../alternatives/players-wait-for-their-run.patch). |

Waiting looked kinder, but it broke programs that follow the released manual. Two scripts that play while nothing can count no longer worked, and our own harness needed the new flag everywhere.
With its gateways paused, a player took 20 s to obey SIGTERM and then failed, though all was saved. With log nodes down, it advised closing a source that had sent everything.

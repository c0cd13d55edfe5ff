# An export counted the events of lost IDs that timing had skipped

Under a band, a skipped ID has events that count, since earlier pulses made them. If a source's only losses in a run were of skipped IDs, the run rightly left those events out.
But `halvard recount` said that the run was different, and an export listed them among the bank's counted events. With every fifth ID skipped and one of them lost, a rate from the file was 2.3% too high, with a doubt of 0.

It was found by playing a model of neutrons into a cluster, with random skips and losses, and recounting its runs.

**Cause.** Loading a run takes a pass over a source's digests to learn its losses. It saved that pass if the source was live for as many pulses as the run has. Pulses are only the declared IDs.

| option | verdict |
| --- | --- |
| Also make the pass if the run tallies events as `not_live`. | Not built. A run without a band tallies them as `undeclared`, and a reduction may give it a band afterwards. |
| Go by the run's list of gaps. | Not built. It begins no gap in a window without pulses. |
| Save the pass only if the source was live for as many pulses as the run has IDs. | Chosen. A run with skipped IDs now makes the pass that a run with a loss always did. Its cost was not measured. |

**Test.** `tests/e2e/test_loss_of_skipped_ids.py`.

# Cancelling a planned run emptied the sums of the running one

Filed as `clients/cancelled-run-hides-current-run`.

**Found by** Three independent tests, by models: of the clients (`cancelled-run-hides-current-run`), of the
clients' record under faults (`cancelled-run-hides-the-running-one`), and of runs and settings
(`cancelled-run-hides-running-one`).

**How it showed** Run 2 was planned behind run 1 and cancelled. `sum=run` then gave run 2, with 0 counts and
`complete`, while run 1 went on.

**Cause** A cancelled run finishes at once, and the gateway took every finished run for one that had begun. So
did the catalogue's `newest`, and the orders' `last_run`.

**Fix** The plan says `cancelled` when it is stopped while still planned for a later pulse. `Runs::has_begun`
is the one definition, and `current` goes by it too. Each entry of the catalogue carries the newest run that
was not cancelled, so a new gateway needs no search. The catalogue's own `newest` is unchanged, because
deletion lists the runs to spare by it.

**On the way** The first idea was that an empty run has not begun. But a script that starts and stops a run
with the beam off would then be given the run before. Ingest has already cut the plan's `begin` back by then,
so the two cases cannot be told apart afterwards: hence the flag.

**Cost** A field is appended to `RunPlan`, and one to the catalogue's entry. Runs cancelled by an older
program count as begun, which matters only until the next run.

**Test** `test_a_cancelled_run_never_becomes_the_newest` in `tests/e2e/test_answers.py`.

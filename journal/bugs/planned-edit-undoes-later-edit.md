# A planned reload undid a later one, and came early itself

Filed as `hosts/planned-edit-undoes-later-edit`.

Also found as `planned-reload-undoes-later-one`.

**Found by.** Independent tests of hosts and of runs, each by a model.

**How it showed.** One bank was moved with `reload --at`, and another with a plain `reload` before that pulse.
The first moved at once, and at the pulse the second moved back. The status was clean.

**Cause.** Each reload sent all that its file had unlike the first description, and that was compared with the
file in force only when it took effect.

**Fix.** A host first asks ingest for the description as it will be once all plans have run, and orders only
the parts in which its file differs. The command names them, and the version that it compared with. A part
that is edited again leaves the edits planned for later pulses, which also gives a way to call one off.
Whole-file plans stored by 8c0f843 keep their meaning, and later edits are merged into them.

**Weighed and dropped.** Refusing every reload while one is planned. No command cancels a plan, so a mistyped
pulse would have locked the description.

**Cost.** One more round trip for each reload. `Command`, `CommandReply` and `Revision` each gain a last
field; stored ones without it read as before.

**Test.** `tests/e2e/test_edits.py`, its first two tests, and
`Commands.OfAWholeFileThatAReleaseHasPlannedLeaveALaterEditInForce`.

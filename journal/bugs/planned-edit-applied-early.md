# A host's restart brought a planned edit forward

Filed as `hosts/planned-edit-applied-early`.

**Found by.** Independent test of hosts and their operation, by a model.

**How it showed.** An edit was planned an hour ahead with `reload --at`. Another host restarted with the same
file, and the edit held at once.

**Cause.** That host had not applied the file, so it sent it without a pulse, and ingest compared it with the
file in force and not with the planned one.

**Fix.** Files are compared with what has been ordered, plans included (`planned-edit-undoes-later-edit.md`),
and a host that starts beside others orders nothing (`returning-host-undoes-calibration.md`).

**Cost.** None beyond those.

**Test.** `test_a_host_that_starts_beside_others_changes_no_description` in `tests/e2e/test_edits.py`.

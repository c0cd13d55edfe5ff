# A host that came back put its older file in force

Filed as `hosts/returning-host-undoes-calibration`.

**Found by.** Independent test of hosts and their operation, by a model.

**How it showed.** A bank was moved twice, each time by a reload on one host. A host that was down for the
second edit booted with the first, and that replaced the geometry in mid-run.

**Cause.** At each start a host sent its file if it differed from what that host itself had last applied. It
knew nothing of other hosts' reloads.

**Fix.** A start orders edits only if no other host answers. Otherwise it compares, and `status` names the
host. The revision also remembers a digest of the last 4,096 parts that files have replaced, so the older file
is refused on the first host of a cold start too, and by `reload --all`. A host that has had the newest file
in force may go back.

**Weighed and dropped.** Refusing whenever the host's last applied file is not the one in force. The manual
has edits reloaded on any one host, so that is the usual state of the others.

**Cost.** Restarting hosts one at a time no longer applies an edit: that takes `reload`. A reload waits up to
2 s for the comparison even if its file is unedited. A file that was never in force anywhere cannot be told
from a new edit, so a cold start or a reload on its host still applies it.

**Test.** `test_a_host_that_starts_beside_others_changes_no_description` in `tests/e2e/test_edits.py`.

# A reload gave up on a host whose disk had stalled

**Found by.** CI, where `test_an_instrument_is_added_and_archived_and_only_the_gateways_restart` failed once, at a load of 146 and with tasks waiting for the disk 40% of the time. Its message was lost.

**How it was reproduced.** The test ran 18 times beside other work, half of them with its processes frozen at random for up to 2.5 s. Fourteen passed. Four more copies on three busy cores never got past their start, which showed nothing.
The four failures fell into one stall of the machine's disk of about 40 s, at a load of up to 500. They had three causes, and we cannot tell which CI met.

| seen | what happened | whose fault |
| --- | --- | --- |
| Twice | `reload --all` ended with "up-10.0.1.5: it does not answer". That host obeyed a few seconds later, and the hosts after it were never reloaded. | The product's |
| Twice | The test took its pids from a status in which some hosts had not answered, and compared `None` with a number. | The test's |
| Once, with the second | Two members of etcd were restarted, [as they are meant to be](slow-disks-elect-no-etcd-leader.md) when elections keep failing on slow disks. | The test's |

**Cause.** `halvard up` answers an order once it has synced its new files, and the command waited 30 s for that. It also dialled anew for each look at a host's replacements, ten times a second, and any one link that failed ended it.

**Fix.** A host that has just answered is waited for while its link lasts, up to 15 minutes, and the command says every 10 s for whom. The links of a dead host close by themselves, so that still fails at once, or after 15 s if its machine is gone.
A reload dials three times. `upgrade` and `reboot` had the same 30 s, and now wait as long as their `--wait`. A host that is silent before its turn is still passed over after 30 s.

The test now takes its pids from a status in which every process answered. It does not excuse a restarted member of etcd, so [that can still fail it](failures-in-repeated-runs.md).

**Not built.** `halvard up` could sync on another thread, and go on answering meanwhile. But places that other hosts announce are written to the same files, and the order of those writes is what keeps hosts in agreement.

**What can still fail the test.** It wants a clean status within 90 s. With the fix and freezes of up to 6 s, 9 of 12 runs passed. In the other three the freezes and the load never let up, and the status said so.

**Test.** `test_slow_reloads.py`. Both of its tests fail without the fix, with the message above.

# Replacing a host that stays silent

## The problem

A dead host took five manual steps: notice it, edit the file, copy that to every host, reload, and wait. Until then each role that it
had ran without a standby, and etcd on two members. A second loss could then stop an instrument, however many hosts were idle.
[placement.md](placement.md) had refused a timeout, since it "would move terabytes for a reboot". That reason has gone:
[any archiver stands in](where-archives-lie.md) after 10 s anyway. What was left to move has no disk, or is etcd.

Options without figures were not built. Each fails on the case that is given with it.

## What "replaced" means

- **Do what taking it out of the file does.** Its log node starts empty on another host, and then answers "absent from disk" to a
  recovery. That is a person's statement that the disk is gone. From a timer it could seal a segment short of an entry that only the silent
  host and one lost disk had.
- **Drain it (taken).** Its numbers stay on it and stay silent, and all else moves by the same `next_places`. One more key of the places
  says that the drain was the cluster's, and so may be undone by the cluster.

A drained archiver gives up what others have twice. A host that returned would have emptied its archive during its probation, and
copied it back afterwards. So the roster marks it as resting, and it keeps everything.

## Who decides

- **Every host watches every other.** 230,000 links on 480 hosts.
- **Leases in etcd.** A host that is cut off from etcd alone would be replaced, and three hosts of etcd that are cut off together would
  replace the other 477.
- **The three hosts of etcd watch, and ask the others only in the last 8 s (taken).** That is 1,440 links, and 480 more for each
  decision. Two of them are alive whenever etcd can record anything, so there is always one whose clock has run.

A decision names the digest of the places that it changes. A second watcher finds it in etcd and carries that out in place of its own.
So a maker that dies between the swap and the announcement costs nothing.

Silence is counted in rounds, and only while most hosts answer. Otherwise a watcher that was cut off for ten minutes would replace a
host that happened to be rebooting when the cut ended (`AMinorityThatHasEtcdReplacesNobody`).

## When to hold back

The first rule was that every other working host must answer. It fails on four hosts: one is replaced, a second dies and cannot be, and
the first returns. Taking it back is just what is needed, and the silent second would forbid it. So the rule is now about the
decision's effect: no process may move to or from a host that would not learn of it. One decision can replace and take back at once.

`halvard up` may die while its processes go on. Those would never hear that they had moved, so a watcher asks them too.

Replacing the last host of one of three racks would turn "saved in two racks" into "saved on two hosts". So it is refused.

I feared that placement would move both roots or both ingests at once, as it does when three hosts become six. For each host of six layouts
of 4 to 24, it left one of each role in place, both ways (`MovesNoDiskAndLeavesOneOfEachRoleInPlace`).

## Sick hosts

`status` named a host only if its nodes were late, which needs a beam and says nothing of the cause. Fixed limits would name every host of
a busy machine. So each `halvard up` measures, and the survey compares with the median.

A probe file in the data directory would miss a log that is mounted apart, so the log node's own syncs are used. The kernel's figures
for pressure miss a process that is stopped and woken, or throttled with its group. So the cores are judged by a round trip to that log
node, from when the timer was due. Loss on the way in shows only at the sender as a resend, so segments out of order count too.

## What the storm showed

`storm_main --healing` runs real healers among whole hosts that are lost and return, with rosters that follow.

- Its second seed kept pieces in the log for 25 s after the last pulse. That was the archivers' idleness, as documented: a storm has
  few events. The storm now asks them what they hold first, as a recount does, and keeps its limit of 20 s.
- The planted bug that trusts two archives of one rack was not caught in 12 CPU-minutes of `--lasting`. With only full disks elsewhere, a
  stream's second taker stays a full archiver of another rack, so two of one rack never hold it. They do when the others' archivers are
  dead. `--healing` begins with that, and its first seed catches the bug.

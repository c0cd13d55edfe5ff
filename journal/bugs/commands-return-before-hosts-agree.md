# Commands returned, and the status was clean, before the hosts agreed

**Found by.** `test_a_half_added_host_that_is_taken_back_leaves_its_log_node_and_stripes`, which failed once in CI.

**How it showed.** `reload --all` had returned and `status` said "Nothing is wrong", but one host's `client.toml` still lacked a log node.

**Cause.** Each host works out its places from its own file and its own past, so the last one to reload may come to other places than the first.
The others then took those at their next comparison, every 2 s, and only that comparison made `status` complain. Until then nobody knew of a difference.
The same gap had other effects:

- A change stayed "not agreed" for some seconds after `reload --all`, so a script's next file either took it back or built on it, by chance. Two tests waited for that by themselves.
- `drain --undo` and the parting of etcd's members slept for 2 s, in the hope that their own host had heard by then.

**Fix.**

- A request for a host's record can bring other hosts' records, which it takes in before it answers. That replaces "ask me back", where a second announcement cancelled the answer to the first.
- `reload --all` and every order that changes places hand the best record round until no host changes its own. The sleeps are gone. A host that has been told and still differs cannot agree,
  so `reload --all` names it at once.
- Each `halvard up` reports a digest of its places, and the survey compares them. So no status is clean while two hosts differ, whatever they have heard of each other.

**Options that were not built.** Polling until the hosts agree needs a limit, to tell a slow host from one with another file. Having each host announce its reload to all
costs a number of handshakes that grows with the square of the cluster, and still lets the command return early.

## Found by reading, beside it

None of these three has been seen to happen, and none has a test, since each needs a change within the few milliseconds of a process's start.

| gap | change |
| --- | --- |
| A process that had read `client.toml` but not yet claimed its presence escaped the comparison of recipes. It ran on with old settings until the next change. | The supervisor remembers by which recipe it started each. |
| For the same reason, one that no longer belonged on the host was not ended. | The supervisor ends it as it drops it. |
| The refusal to drop a second host while the first one's data is copied overlooked a successor that had been ordered but was not running yet, or waited for etcd. | It counts as copying. |

**Not a fault.** At a first start, a gateway runs before its host knows the cluster's identity, and is replaced once it does. The log said only that it "has ended", and now says why.

**Tests.** The test above now compares the hosts' files as soon as `reload --all` returns, which the old program failed 5 times of 5. It also requires the first status after one host's reload to name the difference.
`test_a_start_with_a_stale_file_moves_no_other_hosts_disk` has the host that cannot agree.

# Process tests that failed on a starved machine

Several tests had each failed once under load, and their output was not kept. Plain repeats at a load of 15 to 85 showed nothing. Running six at a time on two cores,
with `--stalls`, at a load of up to 210, made five of 27 fail. These are their causes, which need not be those of the first failures.

| what failed | cause | change |
| --- | --- | --- |
| A comparison of pids before and after | A process that is too slow for one `status` has no pid in it. | `roll_call` asks until all have answered. `signal` looks such a process up again. |
| The facility test | The tool began its load at a fixed time, whether or not the cluster had started. | The launcher waits until every machine is ready. The test is the same. At loads of 200 to 400, a recount or the generator then outlasted `--linger`. So the launcher also keeps the hosts until its clients are done. |
| Two drains at once, at a load of 400 | `drain --host` took its host for gone when that missed one survey of 1 s. | It asks that host again, for up to 30 s. `test_a_drain_outlasts_a_stall_of_its_host` pauses one. |
| Two waits for "Nothing is wrong" | Much was wrong: the cluster could not keep up. But [one complaint was false](unmeasured-hosts-make-others-sick.md). | Only that one is mended. |
| A wait for `node-01` to be `refusing` | **Not known.** The roots did refuse its host throughout. | Such a wait now shows the status when it fails. |

`test_viewers_are_told_why_frames_stall` and `outages.test.ts` did not fail, on one core and two.

**Senders that were left behind.** A Python source's `halvard send` lacks the harness's mark, and a test in `test_room_for_a_late_source.py` never closes its three sources.
One with a backlog rightly tries for 90 s more to save it. Closing a cluster now ends those too.

**Where the limit is.** Five tests wait for a clean status on five or six hosts with the beam on: the first of `test_hosts.py`, `test_healing.py` and `test_racks.py`, and the rolling upgrade
and reboot. On 32 cores they passed at loads of 80 to 300, also with stuttering event loops and with `--stalls`, and nearly always failed at 400 to 500. Frames then took seconds, and most of the last
statuses showed archivers that lagged. The likely reason is that their disk work runs at a niceness of 10. Neither the tests nor that priority were changed.

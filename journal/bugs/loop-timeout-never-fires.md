# Timeouts of loops and waits did not fire

Filed as `clients/loop-timeout-never-fires`.

**Found by** Independent test of the API and the clients, by a model. Its scripts are
`loop-timeout-never-fires` and `timeout-waits-for-patience`.

**How it showed** `windows(timeout=3)` hung while timing was silent. With every gateway paused, `timeout=2`
took 68 to 100 s.

**Cause** No one owned the deadline. Any frame renewed it, also the provisional ones that the loop dropped.
Polls and the request for the state went by `patience` alone.

**Fix** One `Deadline` goes with each call into every poll and request, and only a yield renews it. Finding
out why the time ran out has a second of its own.

**Cost** `windows(timeout=T)` now raises while windows stay partial for T, where it used to wait on.

**Test** `test_provisional_frames_do_not_put_a_timeout_off` and
`test_a_timeout_holds_while_no_gateway_answers` in `python/tests/test_waits.py`.

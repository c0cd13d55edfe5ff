# `stop_run` and `count` outlasted their timeout

**Found by** Independent test of the clients and the Kafka bridge, by a model.

**How it showed** With every gateway paused, `timeout=2` gave nothing in 20 s.

**Cause** The timeout began only after the command, which had the whole patience. [The first
fix](loop-timeout-never-fires.md) covered only the waits.

**Fix** One deadline covers both. If it passes during the command, the error is `UnavailableError`, since the
command may yet act.

**Cost** Nothing.

**Test** `test_a_timeout_covers_the_command_before_the_wait` in `python/tests/test_waits.py`.

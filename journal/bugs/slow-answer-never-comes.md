# With many gateways, a slow answer never came

**Found by** Independent test of the connectors and downloads, by a model.

**How it showed** A CSV that took a gateway some seconds failed, though every gateway was well.

**Cause** A try's limit doubled only after a whole round, and with twelve gateways patience ran out first.

**Fix** The first try of each round gets as long as has gone by, in C++, Python and the page. `histogram csv`
waits a minute.

**Cost** Nothing.

**Test** `test_python_gets_a_slow_answer_among_many_gateways` and
`test_a_command_gets_a_slow_answer_among_many_gateways` in `tests/e2e/test_slow_clients.py`.

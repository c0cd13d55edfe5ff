# A gateway that woke obeyed a revoked token

**Found by** Independent check of clients' requests against the promises, by a model.

**How it showed** A command that waited in a paused gateway's socket took effect, though its token had been
revoked seconds before.

**Cause** The gateway served its sockets before its next reading of the tokens.

**Fix** It takes a command only if it has asked etcd within the last few seconds, and answers 503 until then.
It asks for the latest list, and falls back on one member's.

**Cost** Commands wait for one reading of etcd after a pause. Without etcd they still go by the last list.

**Test** `test_a_gateway_that_wakes_takes_no_command_of_a_revoked_token` in `tests/e2e/test_token_lists.py`.

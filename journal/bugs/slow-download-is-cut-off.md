# A download that was read steadily was cut off after a minute

**Found by** Independent test of the connectors and downloads, by a model.

**How it showed** A large CSV on a slow link ended short.

**Cause** The limit of 60 s was on the whole write, and not on a pause in it. A large WebSocket message had
the same limit.

**Fix** A connection is closed only when its peer has acknowledged nothing for that long.

**On the way** The count of acknowledged bytes is only in the kernel's `tcp_info`, whose header clashes with
Asio's, so it has a file of its own.

**Cost** Nothing.

**Test** `test_a_download_that_is_read_steadily_is_not_cut_off` in `tests/e2e/test_slow_clients.py`.

# A gateway without etcd called a new token wrong

**Found by** Independent check of clients' requests against the promises, by a model.

**How it showed** A viewer with a fresh token met one gateway that was cut off, got 401, and gave up, though
the others knew it.

**Cause** Not in the list was taken for wrong, however old the list.

**Fix** Unless etcd has just vouched for the list, or the token is known as revoked, the answer is 503, so
clients try another gateway.

**Cost** While etcd is down, a mistyped token gets 503 in place of 401.

**Test** `test_a_gateway_without_etcd_does_not_call_a_token_wrong_that_may_be_new` in
`tests/e2e/test_token_lists.py`.

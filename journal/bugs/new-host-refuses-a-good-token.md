# Ingests on a new host ended a source with a good token

**Found by** The project's own test of changes to hosts, which failed 3 of 4 times on two busy cores.

**How it showed** Both ingests moved to new hosts. The source ended with "the token is wrong or has been
revoked", and the status never became clean, since its last events waited for it.

**Cause** A new host has no list of tokens until etcd answers. Its ingest refused the token as wrong
meanwhile, and a source gives up once every ingest has. Gateways already told the two cases apart.

**Fix** A process that cannot vouch for its list, and does not know the token as revoked, refuses it only for
now. The source tries again, and says why it waits.

**Cost** The field `for_now` in `Refusal`, which older sources pass over. While etcd is away, a source with a
wrong token waits instead of failing.

**Test** `test_a_source_outlasts_ingests_that_have_yet_to_learn_the_tokens`.

# `halvard viewer` sometimes printed the address of a lost host

**Found by.** CI, in which `test_clients_find_the_gateways_after_all_have_moved` failed once.

**How it showed.** Two hosts of five had been replaced, and the status was clean. `halvard viewer` printed the gateway's former host.

**Cause.** To learn where a gateway is, a client asked one gateway, one ingest and one log node, each drawn at random. It did so three times, and then went by its file. The lost hosts had both gateways, both ingests and one log node of three, so by our reading one call in 27 asked nobody who could answer.

**Wrong guess.** That a process with an outdated file had answered first. But the move was 13 s old, and every host's log showed that it knew.

**Fix.** If the first three give no answer, the client asks all the others. More random tries would only have made it rarer. Sources and `halvard watch` use the same code, and so need fewer rounds to find a moved process.

**Cost.** While none of the first three answers, each round dials every gateway, ingest and log node.

**Test.** The same test now asks 100 times. Without the fix, it failed in two runs of three.

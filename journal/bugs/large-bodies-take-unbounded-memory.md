# Nothing bounded the large bodies that waited in a gateway

**Found by.** Independent test of the gateway's guards, by a model.

**How it showed.** One token that may steer sent 30 requests of 200 MB at once. The gateway passed 6,000 MiB before it answered any.

**Cause.** Each connection could read 256 MiB. The limits on commands applied only afterwards.

**Fix.** A body over 1 MiB takes its stated length from 512 MiB for the whole gateway, before it is read. It keeps that until it is answered and nothing in the background holds it. Past the limit, the answer is 503 at once.

**A first version** closed the connection a second after that answer, as after other refusals. All 28 refused clients then saw a broken pipe, since they read only after sending. It now discards the rest of the body first.

**Test.** `test_large_bodies_past_the_limit_are_refused_before_they_are_read`. The 30 requests now peak at about 1,100 MiB.

**Cost.** One gateway takes only two of the largest tables at once. Clients go on to the next gateway, or try again.

**Since then,** bodies share [one limit with all answers](answers-escape-the-limit-on-memory.md), in which a slow sender holds only its own token's share.

# Signing on through the facility's provider

**Problem.** An operator had to make a token by hand for each visitor, and hand it over. A facility has thousands of visitors a year, and its user office already knows who is in which proposal.

The options below were weighed by reasoning. Only the chosen ones were built.

## What the gateway takes

| option | why not |
| --- | --- |
| Ask the provider about each token | Every viewer would stop with the provider. |
| Exchange its token for one of the cluster's | That is a database of users in etcd, with room for 2,000, and signing in would need etcd. |
| A session cookie from the gateway | Gateways would share a secret, and the page talks to two origins at once. |
| Access tokens | Many providers' are opaque, and their audience differs with each. |
| **The ID token itself, checked against the provider's public keys** | Chosen. It is always a signed JWT for this client. Its price is that one token cannot be revoked. |

A token becomes the same `Principal` that the cluster's own tokens give, so `Scope` [decides as before](proposals.md), and the test of every route runs with both kinds.

That reuse has one trap: a principal without proposals is staff. A user whose claim was missing or empty would have seen everything. So such a token is refused where the claims are read, and no claim gives staff's rights.
Steering is a claim of its own, since whoever may steer an idle instrument can count what is in its beam.
Names get an `@`, which no token's name has. Otherwise a user called `operator` would have shared that token's orders and its rate.

## Libraries

Debian 12's libjwt 1.10 takes only PEM keys, so the key set would have been converted by hand. cjose reads keys as providers publish them, on the OpenSSL that is loaded anyway. It leaves the choice of algorithm to the token, so each key has a list of those that it may be used with.

libcurl would have loaded some 30 libraries into each of a facility's thousands of processes, so the two documents are fetched with Beast, on a thread of their own. The clients' own stream would not do, since it sends no server name, which providers behind a shared address need.
The page uses oauth4webapi, which has no dependencies and no hidden frames.

## A key that the gateway lacks

It may be forged, or new. A 401 makes the page forget its token, so it must be certain.

| rule | what is wrong with it |
| --- | --- |
| 401 if the keys were fetched in the last few seconds | A key that came a moment after the fetch signs its first users out. |
| Hold the request until the keys are fetched | Four callers on two threads would have to wait, and strangers could fill the queue. |
| **503 until a fetch that began after that key was first named has succeeded** | Chosen. Clients already retry a 503. The provider is asked at most once a second. |

## Smaller things

- Every stream's token is checked each second. Verdicts are kept by the token's digest until the keys change, so that costs a hash.
- Each user's commands were read on a thread of their own, which was kept for good. That was bounded only by the list of tokens, so those who sign on share four.
- The page kept its WebSockets on the token that they began with. Both would have ended together at its expiry, so they now take a renewed one in turn.

## What it costs viewers

`crowd_main small 150 30` watched a run at 1 M events/s: at 86638c3c with the operator's token, and here with one signed token. The machine was busy with builds, so each pair ran at once, on the same ten cores.

| pair | close to viewer, p50 in ms: before, signed | p99 | both gateways' cores |
| --- | --- | --- | --- |
| 1 | 7.0, 6.4 | 132, 155 | 0.50, 0.51 |
| 2 | 11.2, 8.2 | 30, 21 | 0.56, 0.58 |
| 3 | 12.4, 9.2 | 53, 48 | 0.58, 0.58 |

The gateways' work rose by at most 3%. The p99s' ratios are 1.17, 0.72 and 0.89, which is mostly the machine's noise, so the aim of 1.1 is likely met but not shown.
A first try took turns, for 10 s each, and gave p99s of 26, 20 and 18 ms before, and 64, 15 and 26 ms signed. Its run was too young for some of the sums, which a visitor is refused, so the two crowds were not alike.

**Tests.** `tests/e2e/test_sign_on.py` signs its tokens with PyJWT, and `web/tests/sign-on.test.ts` has a provider that insists on PKCE. Both providers are the tests' own: no real one has been tried.

# On loopback, whoever had a gateway's port got the tokens (open for plain HTTP clients of a stopped cluster)

**Found by** The manual, which stated it as a limit.

**How it showed** With a cluster on one machine stopped, another program listened on its first gateway's port. `halvard
run start` sent it the operator's token.

**Cause** Loopback gateways speak plain HTTP, so that a browser needs no certificate, and nothing proved to a client who
listens.

**Fix** A loopback gateway also takes TLS on its port, told by the first byte. The commands and Python ask the kernel who
owns the far end of their connection. If that is neither their user nor root, or the kernel does not say, they go on in TLS
with the cluster's authority. `halvard up` keeps each gateway's port bound, so that only its own user can listen there.

**Designs that were dropped** HTTPS alone would break every program that uses the documented `http://` addresses. The
owner alone is no test, since a holder's `client.toml` does not say whose the port should be. If `up` held a *listening*
socket, callers of a dead gateway would wait instead of being refused.

**Cost** Two questions to the kernel for each connection, and TLS between different users. Such a client needs a
gateway of this version.

**What stays open** While no `halvard up` runs, nothing holds the ports. A browser, `curl` or a client of 8c0f843 then sends
its token to whoever listens, and no change to the cluster can stop it: no program of Halvard's runs, a plain client sends its
headers before it hears anything, and any user may bind a free port over 1023. That leaves these, none of which keeps the promises:

| way | why not |
| --- | --- |
| A process that keeps the ports after `down` | `down` ends every process, and none outlasts a reboot. |
| Ports under 1024, or a Unix socket | The first needs root, and browsers cannot use the second. |
| HTTPS alone | Browsers need the authority installed, and released programs use `http://`. A client that is given an `http://` address still sends its token. |
| Tokens that end with `halvard up` | Sources and scripts keep theirs through restarts. |
| A page that asks for proof before it sends its token | A browser does not say which connection a request will use, and after a reload the page is the other user's. |

The page alone could trade its token at once for one that ends with `halvard up`, and keep only that. It would protect an open tab, but
neither `curl` nor an address with `#token=` that is opened while the cluster is stopped. It needs a new call in the API, and every restart would sign its users out.

Three more were weighed later:

| way | why not |
| --- | --- |
| Print and write `https://`, and still take `http://` | The test would pass. But `curl`, Prometheus and every script that reads `gateways` or the `ready` line would fail on the unknown authority. A browser's warning is the same for the cluster and for another user's listener, so whoever clicks through one clicks through both. |
| A loopback address of its own for each cluster | Any user may bind any of them. |
| A socket unit that holds the ports while the service is stopped | It helps only installed services with fixed ports, and callers of a stopped cluster would wait instead of being refused. |

These were weighed, and not built. `https://` with the cluster's authority is safe on the same port.

**A lead that did not hold** Neither the commands nor Python use a proxy that the environment names.
`test_no_client_goes_through_a_proxy_that_the_environment_names` shows it, and needed no fix.

**Tests** `tests/e2e/test_loopback_ports.py`. Its `test_a_plain_http_client_gives_no_token_to_a_stopped_clusters_port` is
expected to fail.

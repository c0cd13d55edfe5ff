# Clients lost a healed cluster once both gateways had moved

**Found by.** A model that killed three of nine hosts in turn, with a clean status between.

**How it showed.** After the second gateway's host was replaced, a running `halvard watch` got no more frames, and commands with a token's
`client.toml` said "no gateway answers". It stayed so when the hosts had returned, since gateways do not move back. The status was clean, and
the run was exact. Python had no way to learn an address either.

**Cause.** Before healing, a gateway moved only when an operator changed the file. Sources ask where the ingests and log nodes are, and the page
asks its gateways. Other clients read the addresses once.

| way | verdict |
| --- | --- |
| Learn from the gateway that is left | It fails for a script that starts, or was idle, after both have moved. |
| List every host's ports in the client's file | A round of requests would take minutes on 480 hosts. |
| Ask the log nodes, as sources do | Chosen for C++, which has that code. Log nodes do not move. It needs their ports to be open to the client. |
| Try the gateway's port on each host, in the background | Chosen for Python, which speaks only HTTPS. A host must show the cluster's certificate before it gets the token. |

Neither costs anything while the gateways answer.

**What stays.** Bookmarks need an alias, though `halvard viewer` has since been made to print the present address. Python knows only the hosts that its file names.

**Test.** `test_clients_find_the_gateways_after_all_have_moved`, which was seen to fail without the fix.

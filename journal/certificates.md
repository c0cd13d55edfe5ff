# Renewing certificates, and other names for gateways

## The problem

A member's certificate lasted ten years. Apple's rule for a server's is 825 days, so Safari is reported to refuse the page. Nothing warned
of the end, and new credentials meant stopping every host. A gateway answered only under its host's name, which now changes when a
host [is replaced](healing.md). A name of 73 characters was refused, since a common name holds 64.

## Renewal

- **Restart each process.** The start digest already did that when the file changed, for 260 processes of each instrument.
- **Let hosts sign their own.** Each would need the authority's key.
- **Keep the key, and choose the certificate at each handshake (taken).** One file changes, so there is no moment at which key and
  certificate disagree. It is read at most once a second. etcd reads its own at each handshake.

The authority now lasts 30 years. Clients' files hold its text, so it cannot be renewed without them.

## Which certificate a gateway shows

Commands, sources and Python trust only the cluster's authority, and browsers a public one. A second port would need new firewall rules.
So the name in the handshake chooses: an alias gets the operator's certificate, and anything else the cluster's. That is why an alias
with its own certificate may not be a host's name.

A page behind a proxy may not reach the gateways' own addresses, so a caller who came by an alias is told only of aliases.

## What stays

A browser still gives its token to whoever has taken a stopped cluster's loopback port. Only HTTPS proves a server to a browser, and
on one machine that would put a certificate warning before every first look at the page.

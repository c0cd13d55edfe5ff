# Links: Unix sockets on a host, TLS between hosts, and nothing else

All figures here were taken on a shared 32-core VM while other builds and tests kept its load between
40 and 140. Variants were run in turn, and CPU time is steadier than waiting time, but differences
under about 10% mean nothing.

## The problem

Every event crosses six or seven links (source to ingest, three copies, log to node, node to worker,
log to archive), and the whole cluster has 4 cores. The same links must keep strangers out, on one
machine as well as on many.

## Which sockets

`transport_bench` sends a message and waits for an empty answer. CPU of both ends, median of 5:

| transport | 100 B | 40 kB | 400 kB |
| --- | --- | --- | --- |
| Unix socket (taken) | 16 µs | 22 µs | 108 µs |
| TCP without TLS (`alternatives/plain-tcp.patch`) | 23 µs | 33 µs | 118 µs |
| TLS, 128 KiB of records a system call (taken) | 31 µs | 55 µs | 412 µs |
| TLS, a system call a record (`alternatives/tls-record-by-record.patch`) | 27 µs | 100 µs | 581 µs |

Plain TCP is no faster than a Unix socket, needs a port for each of 630 listening processes, and lets
any local user connect. A socket in a private directory needs neither a port nor a secret. So plain
TCP has no use, and the program has no such mode: there is no insecure setting to leave on by mistake,
and the TLS code runs in ordinary tests, on loopback addresses.

OpenSSL writes each 16 KiB record by itself. `TlsSession` gives it a sink that collects records, and
turns on read-ahead. That saves 30 to 45% on messages of the size that carry events.

## What TLS costs

`powder.toml` as 15 hosts on loopback addresses, so that every hop but node to worker is TLS, against
the same on Unix sockets. One viewer. Cores are over 10 s, after the first round of snapshots; waits
are over the whole 23 to 26 s run. Every run was exact.

| | cores | wait p50 | wait p99 |
| --- | --- | --- | --- |
| 40 M events/s, Unix (one run) | 3.3 | 26 ms | 45 ms |
| 40 M events/s, TLS (one run) | 4.7 | 60 ms | 218 ms |
| 10 M events/s, Unix (three runs) | 2.3 to 2.6 | 19 to 27 ms | 58 to 89 ms |
| 10 M events/s, TLS (five runs) | 3.3 to 4.1 | 24 to 35 ms | 65 to 157 ms |

This includes TCP's own cost, which on loopback is paid twice on one machine. Under TLS the sources
also changed ingest 2 to 18 times a run, against 0 or 1 on Unix sockets. Why was not found.

### The first figure was much worse, and encryption was not the cause

At first TLS took 4.7 cores at 10 M events/s, and at 40 M the log fell seconds behind. The odd thing
was that the workers' CPU doubled (0.5 to 1.05 cores), though a worker talks to its node on a Unix
socket. The first guess, OpenSSL's one-time set-up, did not survive a longer run. The cause was the
snapshot client: it dialled two log nodes for each put, which on Unix sockets is free, and under TLS
was 40 handshakes a second on the log nodes' event loops. Keeping those links brought the workers back
to 0.55 cores and the log nodes from 1.65 to about 1.2.

### Measured again

With events of 3.1 bytes and fewer messages ([log-links.md](log-links.md)), at 40 M events/s, one run
each, with a load average of about 80 (`alternatives/tls-on-loopback.sh`):

| | cores | log nodes | ingests | wait p50 | wait p99 |
| --- | --- | --- | --- | --- | --- |
| Unix | 1.98 | 0.74 | 0.17 | 18 ms | 38 ms |
| TLS | 3.12 | 1.20 | 0.46 | 21 ms | 46 ms |

Two earlier TLS runs gave a p99 of 116 and 137 ms, the second with 77 processes waiting for 32 cores. In
that one TCP had no timeout and 186 retransmissions in 11 s. So we put the first figure of 218 ms down to the
busy machine, and found no stall of TLS's own. Of an ingest's time 34% is the cipher and 30% is sending.
OpenSSL 3.0 does not use the wide AES instructions, and this kernel has no TLS, so that cost stays.

### Handshakes

`transport_bench` dials one server 600 times at once, and takes the longest wait for a small answer on
a link that is already open. Three runs of five bursts:

| handshakes run on | longest wait |
| --- | --- |
| the event loop | 373, 415 and 413 ms |
| one thread of their own (taken) | 31, 33 and 22 ms |

Resuming sessions was not built. The worst burst follows a log node's restart, which loses its keys.

### Tried and left out

- **Gathering the small messages of one turn into one write** (`alternatives/tls-gather-writes.patch`).
  A trace showed that 44% of a log node's sends and 58% of an ingest's could be merged. It gave 3.5 and
  3.3 cores against 4.1 and 3.6, but later runs without it gave 3.3 too. It also holds a heartbeat back
  until the end of the turn, which is the wrong direction for a system that acts on 50 ms of silence.
  It came back later, for the log's links alone.
- **CUBIC in place of the machine's BBR** (one `setsockopt`), on the guess that pacing delays bursts:
  p99 of 216, 56 and 236 ms against 65, 65 and 100. Loopback says little about a real network.

## Buffers

A message's body is read straight into its own unzeroed allocation, and slices of it are what the log
stores and sends on. A pool was not built, since `malloc` is one once it stops returning memory.
At 40 M events/s:

| | page faults a second | ingests | archiver | all |
| --- | --- | --- | --- | --- |
| glibc's defaults | 60,000 | 0.33 cores | 0.21 | 3.2 |
| keeping freed memory (taken) | 9,700 | 0.27 | 0.15 | 3.3 |

The gain shows in the two roles that churn, and is lost in the noise of the whole. Huge pages
(`glibc.malloc.hugetlb=1`) removed the 105,000 faults a second with which the log nodes first fill
their caches, and saved no CPU: the time went to clearing the pages.

mimalloc and tcmalloc, preloaded and run side by side with glibc at 4 M events/s, saved nothing:
1.20 and 1.24, and 1.17 and 1.20 cores, against 1.19 and 1.21. They held 1.5 and 2.5 GB against 1.3.

## Timers

A process that wakes from a pause has both overdue timers and unread messages. If the timers run
first, it declares healthy peers dead. So a timer found more than 2 ms late waits until the links have
nothing more to read, for at most 20 ms. Cancelled timers are skipped without waking the process,
since most timers here are watchdogs that never ring.

Asio keeps its interest in a socket's writability for ever once it has waited for it, and a Unix socket
then wakes the sender whenever its peer reads. `Channel` waits on a duplicate descriptor and closes it.
That came from reading how the two work; its effect was not measured.

# A log node's large messages go through two other threads

## The problem

In the facility test a log node's one protocol thread was 65 to 89% busy, and a window waits behind it five times: relay,
receipts, records, fetches and summary. Each second it takes in 93 MB of pieces of 130 kB over TLS, relays 62 MB, and serves
96 MB to its own host.

All figures are from virtual machines of 8 cores whose network is a user-space tunnel. Two instruments on 8 hosts load each
host as the facility does on 48. Runs last 10 s, and a thread's share is the mean of the 8 log nodes over 4 s.

## Where the time went

There the thread was 36 to 51% busy. `perf record` on one node, as shares of that thread:

| | share |
| --- | --- |
| the kernel | 43% |
| ... of it `sendmsg`, with the peer's wake-up | 20% |
| ... of it `epoll_wait`, mostly going to sleep and waking | 7% |
| ... of it `recv` | 4% |
| OpenSSL | 29% |
| our own code, where no function has over 2% | 17% |
| libc: copies and `malloc` | 10% |

Checking a piece (checksum and index) is 2.4%, so it stayed where it is.

**A wrong guess.** `perf trace` had shown 40 to 60 µs for every socket call, and 1,200 `epoll_ctl` a second, so re-arming looked like 5% of a core.
But it shows 26 µs for `getpid` too: most of that is the tracing. In the profile `epoll_ctl` is too small to be listed among the callers. Asio's re-arming stays.

**The roofline,** estimated: 155 MB/s of AES-GCM at 3 GB/s, 250 MB/s of copies to and from the kernel at 5 GB/s, and the check make
12% of a core. The rest is paid by the message and by the wake-up, and is spread thin.

## What was tried

One cluster, in this order. The first run on a cluster is always its worst. Every run was exact. The hosts' own stalls,
which the test counts as faults, hit five of the six runs, so p99 says little.

| | protocol thread | log nodes' cores | p50, ms | p99, ms | p50 of the stage "log" |
| --- | --- | --- | --- | --- | --- |
| one thread (first run) | 49% | 6.0 | 60, 64 | 259, 397 | 17 |
| **two link threads** | 27% | 6.7 | 53, 52 | 110, 143 | 11 |
| one thread | 48% | 5.8 | 59, 57 | 99, 139 | 16 |
| one thread, fewer reads | 48% | 5.7 | 64, 70 | 116, 145 | 20 |
| one link thread | 26% | 6.3 | 56, 52 | 89, 99 | 12 |
| two link threads, fewer reads | 26% | 6.5 | 50, 46 | 93, 122 | 12 |

"Fewer reads" (`alternatives/tls-fewer-reads.patch`) sets `SO_RCVLOWAT` to what a message still lacks, and reads 256 KiB ahead.
It changed nothing that we could tell from noise. The tunnel's packets are 60 kB; it may pay with small ones.

Four instruments on the same number of hosts load each as the facility would on 24. No variant kept up:

| | protocol thread | each link thread | p50 of the four, s |
| --- | --- | --- | --- |
| two link threads (first run) | 39% | 12 to 23% | 3.0 to 5.8 |
| one thread | 66% | | 2.2 to 4.0 |
| one link thread | 39% | 31 to 50% | 0.6 to 4.7 |
| two link threads | 40% | 18 to 32% | 0.3 to 1.4 |
| one thread (one host had 5 cores stolen) | 61% | | 3.8 to 5.7 |

Only the fourth run finished in time to be judged, and it was exact. In it no thread of a log node passed 45%, and the tunnel's was at 77 to 84% on the four hosts that we looked at.

## The choice

Two link threads. They take 5 ms off the log's stage, for 0.1 of a core more on each host: a piece now wakes two threads.
One is cheaper and as good at the facility's load, but is half busy at twice that. The aim of less CPU in all was missed.

A link moves when it first carries 32 KiB, so no protocol has to say which links are which. Records and their
acknowledgements keep their direct path, unless their link also carries something large. The link thread runs a second,
ordinary `Connection`, so there is one piece of code that reads and writes. Log nodes that share a machine start no such threads.

An overdue timer waits for unread input ([transport.md](transport.md)), but not for what a link thread has yet to read. After a pause a
log node may therefore take a moved link for silent once. That costs a redial.

## Left

- The disk's writer is 13 to 21% of a core, with 600 syncs a second.
- Handshakes took 11 to 15% of a core, on their own thread, in the measured seconds. We put that down to the workers' first snapshots, whose links are then kept, and did not check.
- The archiver still gets each piece through a socket.
- Sources and roots were not tried with link threads.

## Twelve instruments on one machine

Six log nodes on one machine had no link threads, and their protocol threads were the first limit for twelve instruments.

**We did not divide the protocols between threads.** Each part would need its own links to the other log nodes, its own pings and its own reads of etcd, and one thread that serves many
instruments shares its wake-ups. [Rounds](rounds.md) and the one follower had already removed most of the messages. What remained grows with bytes, so that went to other threads:

- Link threads start as links need them, up to half of the log node's share of the cores. On a shared machine a link moves only while the protocol thread is over 30% busy. One instrument at 40 M events/s keeps it at 19%, and so pays nothing.
- Each instrument relays over its own links.
- Each stripe that is [taken over](taking-over.md) has a writer, and archivers read on up to four threads an instrument.
- An archiver's stripes of one source share one reader of its records.
- A thread keeps its HMAC key set up. Signing and checking receipts had taken 0.03 cores at 40 M events/s.

One run each, on a quiet machine of 32 virtual cores, with the data in memory and every count exact:

| twelve at 40 M events/s, for 8 s | log nodes' cores | stage "log": p50, p99 | the wait's p99 |
| --- | --- | --- | --- |
| no link threads | 7.8 | 23 s, 27 s | 39 s |
| **link threads** | 5.5 | 139 ms, 381 ms | 35 s |

**The rate is not held either way.** With link threads the first instrument's wait is before ingest, in getting pieces stored. The generators take 11 of the cores and the cluster 16, and
the archives need 3 GB a second of pages that the virtual machine has never touched. We did not find out which of those binds.

Once readers were behind, the protocol threads spent about a tenth of their time in the store's queue of reads, which was searched whole for each read that began or ended. It now looks 128 ahead. That change was not timed.

Twelve at 4 M events/s with 150 viewers had a worst p99 of 24 ms among eleven. With the twelfth flooded at 120 M events/s it was 89 ms, which is 3.65 times, against an aim of 1.2.
The cluster then took 20.6 cores without the generators, and all instruments' pulses fall at the same moment. So the cores are one suspect. The other is the shared journal, where a flood's third copies share batches of up to 6 MiB with everyone's records.

## Memory

A log node on its own host used to touch 960 MiB at its start, so that its cache would meet no fresh pages. Pieces now arrive on the shelf, and archivers read them from files, so the cache is 320 MiB at most and that step is gone.

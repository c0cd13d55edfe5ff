# The cost of a message

## The problem

At 4 M events/s, 14da856 took 1.87 cores without etcd, of which counting was 0.01. It made 104,000 system calls a second for 21,000 sends.
A profile of all roles gave:

| | cores |
| --- | --- |
| Our own code and Asio's | 0.65 |
| Sockets, with the peer's wake-up | 0.41 |
| `malloc` and `free` | 0.24 |
| Going to sleep and waking | 0.18 |
| epoll and timers in the kernel | 0.08 |

Every figure here is from a machine of 32 cores with a load average of 80 to 200. Variants ran side by side, so that they met the same load.

## The loop has its own epoll (taken)

Asio calls `epoll_ctl` for each wait on a socket, and `timerfd_settime` whenever the first timer changes. Most of our timers are deadlines
that the next message cancels. A post from another thread was a system call too, and a wait to write needed a copy of the descriptor.

Now an interest stays with the kernel until an event comes that nobody waits for. The first timer is the limit of the one call that sleeps. A post
rings only a loop that is asleep. Gathered writes go at the end of the same turn, with no poll between.

| a second, at 4 M events/s | before | after |
| --- | --- | --- |
| `sendmsg` | 20,900 | 20,800 |
| `epoll_ctl` | 18,500 | 1,050, as links open and close |
| `timerfd_settime` | 6,300 | none outside the gateways |
| All calls | 104,000 | 75,000 |

The two runs had other mixes of messages, because of the bug below, so only the calls for each send compare: 5.0 and 3.6.
In one run side by side, of builds at `-O1`, the cluster without etcd went from 1.95 to 1.81 cores, nodes from 0.49 to 0.44, and workers from 0.32 to 0.26.
A try with four clusters at once starved them all, and showed nothing.

| option | why not |
| --- | --- |
| Let Asio read, with its speculative first try | It trades each `epoll_ctl` for a read that finds nothing. Not built. |
| An operation of our own inside Asio's reactor | It needs Asio's private classes, and leaves the timers. Not built. |
| Our epoll inside Asio's, everywhere | More calls than before. Only loops that serve or follow WebSockets do this now, since Beast needs Asio. |
| Edge-triggered events | A short read would have to prove that nothing is left, which is false when the peer's close comes with its last bytes. Not built. |

## io_uring (not taken)

`alternatives/io-uring-probe.c` has one process ask 40 others every 5 ms. With io_uring, the 40 sends are one call. CPU time for a message, in three runs:

| | µs |
| --- | --- |
| epoll, `send` and `recv` | 20.3, 21.2, 19.5 |
| io_uring | 20.2, 21.3, 18.8 |

Entering the kernel is not the cost. Waking a process whose caches are cold is, so only fewer messages help.

## Allocators (not taken)

14da856 with each preloaded, two samples of 5 s, 255 processes:

| | cores without etcd | log nodes | private MB |
| --- | --- | --- | --- |
| glibc | 1.52, 1.42 | 0.46, 0.41 | 1,440, 1,490 |
| mimalloc 2.0.9 | 1.53, 1.32 | 0.43, 0.35 | 1,600, 1,530 |
| jemalloc 5.3 | 1.39, 1.36 | 0.40, 0.37 | 1,630, 1,820 |
| glibc with 500 blocks in each thread cache, and no fast bins | 1.50, 1.44 | 0.44, 0.41 | 1,560, 1,600 |

Each of the last three started in 1.2 to 1.3 s. The profile had promised 13%. Our reading is that much of `malloc`'s time is the first cache miss on a
block, which another allocator only moves to the caller. jemalloc saves about 7% for 13 to 23% more memory. We kept glibc, since the limits on memory
and the long runs in [archive.md](archive.md) were established with it, and were not repeated. It is the next thing to try if a few percent matter.

## etcd when idle (taken)

Three idle members were half of an idle cluster's 0.18 cores. Their heartbeat cannot be slower, since etcd wants five in an election timeout, and
[that timeout](etcd.md) is part of a takeover. But 20 heartbeats a second made 2,400 wake-ups, most of them Go's scheduler waking spare threads.

| threads for each member | cores | wake-ups a second |
| --- | --- | --- |
| 32 | 0.151, 0.169 | 3,270, 3,790 |
| 2 | 0.142, 0.168 | 3,140, 3,740 |
| **1** | 0.109, 0.125 | 2,090, 2,460 |

Only a cluster on one machine has that limit. One more thread for each 8 hosts was too few for the [handshakes of a start](bugs/handshakes-drown-etcd.md).

## A message that should not have been there

Counting messages by type showed 13,600 `AskTime` a second from one generator, where 22 were meant. They cost its ingests and itself about 0.3 cores.
`ClockWatch` kept "this is the first answer" in a mutable lambda. A link calls a copy of its callback, since the callback may replace itself, so every answer was
the first. No count was wrong, and so no test had noticed.

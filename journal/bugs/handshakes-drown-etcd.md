# Four instruments on sixteen hosts never started

**Seen.** On separate machines, three starts of three got no further than the log nodes, some of which waited a minute for etcd. Each member used all its three threads,
and logged 24,000 answers that nobody waited for any more. The same instruments started on eight hosts. Our measurements of a first start had two light instruments, and missed it.

**Cause.** Each call to etcd that found no idle connection opened its own, with a TLS handshake. So did each of its hedged copies. A call that ran out of its second
closed its connection, finished or not, and a second round of copies closed the idle ones as well. An archiver asks about every stream at once. So the slower etcd was, the more
handshakes it got and the fewer were ever used. A limit of three threads, which we had set to save an idle member's time, brought the edge within reach.

**Fix.** Calls wait in a queue for any connection to their member. A process has one handshake under way with a member, and starts another only when that one is late.
No handshake belongs to a call, so none is thrown away. A call that gives up leaves its connection to take the answer. A copy whose call has been answered is not sent.
A cluster with hosts leaves etcd all its cores.

Sixteen hosts on loopback addresses of one busy machine, with four instruments of 40 nodes each, until every log node runs and every instrument has a leader. One run each:

| | seconds | connections | etcd's CPU seconds |
| --- | --- | --- | --- |
| Before | not in 55 | 153,512 | 166 |
| The queue, with three threads | 11 | 28,007 | 16 |
| The queue, with all threads | 6 | 21,160 | 10.5 |

| option | why not |
| --- | --- |
| A few connections for each member, and no more | Requests that went to a paused leader hang for seconds, and would hold up the copies that replace them. |
| Longer limits, or more threads alone | Not tried. They move the edge, and a larger cluster finds it again. |

**Test.** `EtcdStore.CallsShareTheHandshakesOfAMemberThatIsTooBusyForThem`.

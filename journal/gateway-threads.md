# Summaries do not share a thread, or a reader, with bins

## The problem

The headline wait ends at the viewer, so whatever a gateway does between a commit and its summary
counts in full. The same process must also keep totals and paint for up to 12 instruments, whose windows
all close at the same moment. One picture of 16 M pixels takes about 30 ms of CPU, and cannot be split
without keeping its sum still.

All figures here were taken on a 32-core VM that other work kept at a load average of 30 to 150.
They are single runs of 4 to 12 s, so their tails are noisy. The medians repeat.

## The two designs

**One thread** (`alternatives/gateway-one-thread.patch`). Each instrument has one `Follower`. Its
summary goes out first, and painting follows in turns of 1 ms.

**Two readers** (kept). The serving thread reads only the heads of the frame stream. Each instrument
has a side thread, of lower priority, with its own links and its own `Follower`. The two meet only in
questions and answers. A picture is held back until its viewer has had the frame with its number.

From the root's gathering to the viewer, in ms; it includes the commit to the log:

| case | one thread | two readers |
| --- | --- | --- |
| Reference instrument, one viewer: p50 | 10.8 | 10.5 |
| Reference instrument, 150 viewers: p50, p99 | 10.5, 22 | 10.1, 62 |
| A small instrument, while someone watches four sums of a 16 M pixel one: p50, p90 (two runs) | 27, 67 and 38, 79 | 3.3, 27 and 3.1, 8 |

With one instrument the simple design is as good, which was not expected: pictures are painted after
the summary and are done before the next. (The p99 of 62 fell in a burst of outside load; nearly the same code
gave 13 and 12 in other runs.) It loses as soon as one picture is long, and then a large instrument
costs all the others 25 to 35 ms. The price of two readers is a second small message for each commit.
With one viewer of summaries at 40 M events/s, a gateway takes 0.026 cores in either design.

## What else delayed summaries

- **Finished pictures.** With 1,000 viewers, some 1,500 answers a frame were posted to the serving
  thread one by one, and a commit could queue behind all of them: p99 149 and 296 ms. Answers now cross
  in batches and are delivered in turns of 0.5 ms (`Courier`): p99 75, 49 and 39 ms.
- **Downloads.** 120 connections fetching 32 MB pictures, CSV files, histories and metrics of one
  instrument moved another's median from 3.5 to 16.8 ms, while responses were written 1 MiB at a time.
  With 64 KiB it went from 4.1 to 6.8 ms. A repeat of the 1 MiB case gave 2.9 to 4.5 ms, so the gain is
  not established; the small pieces were kept because they are also less code.
- **Health and commands.** A survey reads `/proc` for every process, and a mask may be a megabyte of
  JSON. Both were moved off the serving thread from reasoning, without a measurement.

## Twelve instruments: a serving thread for each

On separate machines, with 12 instruments at 3 M events/s and 144 viewers, one thread of a gateway was
saturated. The first guess was a studio, since painting is what is proportional to bins. It was wrong:
with HTTPS switched on (one host in a network namespace), the busiest studio took 0.13 cores and the one
serving thread 0.53 to 0.64. Without TLS it took 0.24, which is why one machine had never shown it.

- **Handshakes.** The API client closed its connection after each request. The benchmark asks about its run
  40 times a second for each instrument, all at the first gateway: about 0.3 cores. The client now
  keeps its connection. That thread's partner at the second gateway took 0.23 to 0.29.
- **Pictures of other instruments.** All windows close together, so one instrument's summary queued behind
  another's pictures, which Asio's TLS stream wrote 16 KiB a system call.

Now a connection moves to its instrument's thread when it becomes a WebSocket. The main thread keeps
HTTP, handshakes and downloads. Asio's TLS stream is tied to one event loop, so `client::Stream` uses the
links' `TlsSession`, which is not, and which writes 128 KiB at once. A pool of threads that each serve all
instruments would need no move, but each would read every frame stream, and isolate nothing.

12 instruments at 4 M events/s, 144 viewers, HTTPS, runs of 6 s at a load average of 40 to 80:

| | busiest thread, cores | gateway to viewer: p50, p90, p99, ms |
| --- | --- | --- |
| One serving thread, two runs | 0.64; 0.53 | 0.5, 5.8, 27; 0.5, 3.3, 16 |
| One for each instrument | 0.14 | 0.5, 1.1, 2.8 |

With 150 viewers of one instrument, the wait is 150 system calls in a row. Both gateways used to make them
in no particular order. Now each starts with the viewers that take their pictures from it, so they cover
different halves. The median went from 1.2 ms to 0.8, in runs under different loads. What is left of the tail is
mostly not the gateway's: in the 8 worst of 150 frames, one or two of the benchmark's 8 viewer threads were 3 to 6 ms
late, and the others on time.

An instrument that nobody watches cost a gateway 0.009 cores at 4 M events/s, so letting its studio sleep was
not worth building. Its memory mattered more: each gateway filled 2 GiB with recent windows in case someone
asked for `last:60`, and on a freshly booted VM the first touch of a gigabyte takes up to 3 s. It now holds 20
windows, and reads more back from the log when they are first wanted (`RecentWindows`).

## Failover without a timeout

The plan was a warm second connection, and a switch after 60 ms of silence. That needs fast heartbeats,
and loses 60 ms. A summary is under 1 KB, so the client subscribes at two gateways and takes each frame
from whichever has it first. Only pictures switch, when their gateway is 60 ms later than the other.

That left a hole. A restarted gateway has the newest summaries at once, but no bins until it has restored a
checkpoint, and if no log node offers one in time it replays from the first frame. A viewer that moved its
pictures there saw no reason to move again. The state now says `behind`, and both clients leave such a gateway.

We found it by reading, in search of a page that had once stood still for 15 s in a test, after a log node's
pause and a gateway's kill. It fits, but it is not proven to be the cause: 75 more rounds of those faults against the
old code, in Chromium on a busy machine, did not bring the stall back.

A viewer is a cursor into the frame stream, not a queue. A stuck one holds one message, and if it falls
out of the 3,000 summaries in memory it gets a reader of its own on the log.

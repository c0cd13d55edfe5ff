# What was split, what was merged, and what stays apart

A reading of 69582fe8 found four files with several jobs, an archive reader filed under the recount, and 27 stated invariants in 11,500
functions. Going mostly by headers, it also estimated that merging similar mechanisms would save about 1,600 lines. The rule for all
of this was that neither behaviour nor stored bytes may change. Lines are those of `wc -l`, and nothing was timed.

## Split

| was | lines | is now | lines of each source file |
| --- | --- | --- | --- |
| `serve/recount` | 6,261 | `serve/offline` reads finished runs, and `serve/recount` counts them | 3,533 and 2,740, with headers |
| `ops/supervisor/up.cpp` | 600 | `up`, `start_up`, `readiness`, `place_changes`, `membership`, `founding_watch`, `process_logs`, `strays` | 389, 79, 81, 67, 51, 30, 29, 28 |
| `pipeline/ingest/stream/stream.cpp` | 481 | `stream` (the takeover and batches), `order_queue`, `answer_keeper` | 247, 251, 102 |
| `ops/cli/archive_delete.cpp` | 493 | `archive_delete` (prompts), `run_deletion`, `outside_deletion`, `deletion_sender` | 76, 236, 99, 111 |

The three files' splits **added about 770 lines**, nearly all headers and constructors. What they gain is that each piece of state has one owner.
`Up` still reloads, takes up levels and replaces processes after a change of banks. Each of those ends in `apply` and touches four or more of its parts, so a class for
one would only hold references to the rest.

`OrderQueue` and `AnswerKeeper` outlive a writer, and are opened and closed with it. An object for each writer would be simpler. But orders wait before any
writer is open, and a copy of the answers that is being saved goes on after a takeover is lost.

## Merged: the thread pool

`base/thread_pool.hpp` is the store's former `JobThreads`, with futures. It also serves pictures, the generator, `RealEnv::offload`, a source's sorting and
the EPICS commands, which each used Asio's pool. Each keeps its own threads, since one queue for all would put a live read behind a recount.

The estimate was 438 lines down to 150, and the saving was **1 line**. Of the five files that it counted, only `job_threads` was a pool:

- `in_parts` and `pulse_maker` say how to divide their work, and already left the threads to a library.
- `SideThread` is an event loop, and `WriteBehind` follows one file. Each has one thread for its whole life, and no queue of jobs. They are unchanged.

TLS handshakes keep Asio's pool, because they need an executor.

## Left apart

These were read side by side, and no merged version was built. In each case the shared part is a few lines, and the rest is policy, which a merge would have to change.

**The two job dealers** (`recount::RemoteCount`, 200 lines, and `reduction::Dealer`, 189).

| | recount | reduction |
| --- | --- | --- |
| Who may take a job | Any archiver that says that it holds the pieces | The keepers, by the roster, and then others |
| A job is repeated | When an archiver is idle | When it is overdue |
| Replies | In order, and may be partial | By id, and whole |
| A lost archiver | Is done without | Is dialled again |
| Nobody can do it | The caller counts it | The reduction fails |

Their messages differ too, and both must be spoken during a rolling upgrade. A reduction could use the recount's way of repeating, which needs no patience.
That is a change of behaviour, and needs measuring.

**Deletion.** The rules are already in one place, `pipeline/deletion`. What is there twice is the loop that repeats an order until the archivers
are done: `retention::Errand` (40 lines), and `DeletionSender::carry_out` (45). The errand is content with any archiver, and leaves failures to its next round. The
command waits out failures, and must tell a person that every stream has been done. `DeletionNotes` deletes nothing.

**Readers of the past** (eight pairs of files, 1,207 lines). All are built on `log::Client::read`, which is the one reader. What they add is what a gap means, and no two agree:

| reader | at a gap |
| --- | --- |
| `BatchReader`, `LateReader` | Passes over it. The first reads by watermarks under a shared budget, and the second by a run's recorded places. |
| `WindowFinder` | Gives that batch no window. |
| `RivalReader` | Lets the sensor have had any value. |
| `PastSettings` | Fails the reduction. |
| `SettingsFinder` | Tells its owner. |
| `sensor_logs`, `window_readings` | Answer that the data is gone. |

A reader that skipped gaps by itself would save about five lines in each of the first two, and would make the unsafe choice the easy one.

**A type for each kind of `Command`** was not begun. 120 files of the source and tests name `Command`, and it is stored in the timing stream. It is still
worth doing, when no other change is under way: a variant in memory, with today's struct kept only as the stored form.

## Code for old programs: none could go

No process works at level 1 or 2 any longer. What names an earlier release is of these kinds:

| code | lines | why it stays |
| --- | --- | --- |
| `importer`, `sensor_history`, `undated_edits`, `released_readings` | 385 | They read what a release stored. |
| `waiting_sources`, `sign_offs`, `stored_sources` | 339 | They refuse an upgrade that would strand what an old source holds. |
| `newer_keys` | 107 | Stored `client.toml` files have that form. The manual also lets a source keep its library, which would refuse the file otherwise. |
| `present_wait` | 162 | A bridge of level 3 runs on after the raise. |
| The levels below 3 in `host_level.cpp` | 3 | They refuse to start beside such a host. |

The bridge's allowance for a refusal that names no pulse looks like a leftover of f716f8f8, and is none: today's ingest names none for a reading without a stamp.

## Invariants

There are 22 more uses of `HALVARD_CHECK`, which makes 49. Each follows from the process's own bookkeeping:

- **Log:** only what was sent commits. What is announced is committed. A reader takes entries without gaps. A fenced writer swaps nothing in.
- **Ingest:** an entry gets the offset that its composer expected. Commits never go back, or past what was written. Answers wait in the order of their entries, and none
  outlives its writer. Parcels are acknowledged in order.
- **Root:** a commit takes one place in both streams. Nothing is published that was not appended, or is taken back.
- **Archive:** a reader changes no file. Only what was synced and read back is held.

Stronger statements were left out on purpose: that a watermark never falls, that a chain's segments are in order, and that a saved frame has the offset of its summary.
Their truth depends on bytes from a disk or a peer. A bad entry would then stop every process that takes the stream over, one after another. The simulations' judge checks their effects instead.

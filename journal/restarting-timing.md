# Restarting timing, and counters that run away

## The problem

Frontiers, snapshots, seeking and deletion all assume that pulses rise. At c06fc0c a timing system that
began again at a lower ID, or jumped once to 2^53 - 2, was refused for ever. A readout whose counter
gained 9 s a step reached an hour ahead under a clean status, and was then shut out for that hour.

## Eras (030aecf)

A pulse in the log is `era << 53 | ID`. The question was where IDs become such pulses.

| option | why not |
| --- | --- |
| Add an offset to the timing system's IDs | Every reader needs a table of offsets to show an ID, and a jump to 2^53 - 2 leaves no room. |
| Translate as batches and commands enter ingest | Checksums, limits, window ends, standings, ticks and every refusal's text need the plain ID back. |
| **Translate as records leave ingest** | One function, `place_in_era`. Ingest's rules are unchanged, and stored data is era 0. |

Only the last was built. A restart closes the timing stream up to 2^53, which makes the rest of the era an
ordinary skipped window, and the entry that records this begins the next era. Each source's stream does
the same when its ingest sees the new era. So no order has to reach every stream, and a crash halfway
needs no repair. 2^53 is no multiple of 6, so what rounds a pulse to a window uses `round_down`.

A source's life ends with the era. Carrying it on would need a guess at which era each unsent batch is of.

A `Pulse` prints as its ID, so that no message shows an era by accident. The price showed at once: the
archive put a pulse in its file names that way. Text that a program reads must use `.value`.

## A runaway counter: a wrong turn

The first fix let `source close` lower a watermark that was far ahead. It was written, and dropped before it
was built into anything: whether a source was live is judged by its highest watermark, deletion and export
trust the watermark to rise, and `reach` cannot fall, so every new reader would have begun an hour back.

So the watermark is kept from getting there (`ingest/lead.cpp`):

- While timing moves, a source that is 10 s ahead waits. That loses nothing if timing is the one behind.
- A source that was level with timing and sends events over 64 pulses past the estimated present waits too,
  and is refused if timing stands still for 3 s.
- While timing is away, a source goes on in steps of up to 10 s, as before. Pacing it by the clock was
  rejected: an ingest that starts an hour into the outage would hold good data back for that hour. `status`
  names a source that is 10 s ahead, and a restart of timing is the cure.

## In simulation

`storm_main --restarting` repeats the restart every 50 ms under one id, through the usual faults. Of the first
300 seeds one failed, by taking 9.2 s to complete: two sources with nothing to send sat on an ingest that had
died silently, until the keep-alive. No count was wrong. A real readout keeps sending, and now the players do.
On real processes, with each ingest's host cut off in silence for 0.2, 3 and 12 s, idle sources had their next batch saved within 0.2 s.

# A description that changes

## The problem

`halvard up` refused any edit of a bank or a sensor, even between runs, and advised another instrument name.
The reason was sound: replays, backfills and recounts read old events under whatever the file said, so an edit
would have changed old counts. Landed in d5b857f.

Only what is marked as taken was built. The others fail on a case that can be written down.

## What is versioned

- **The whole description as a record.** Lists of ids can be megabytes, and the settings are written again at
  every barrier. Released data has no such record, so ingest would have to write one at its first start, from a
  file that may already be edited.
- **A typed field in `Settings` for each key.** Each new key would then need a field, a command, a JSON form, a
  merge and a comparison.
- **Parts over the first description (taken).** A part is a few keys as TOML text, such as `place/rear`. The file's
  own loader checks it, wherever it came from. One table in `instrument/parts.cpp` lists the kinds, and the API, the
  reload and `check` go by it. A new key is a word in that table and a line in its `apply`.

Released data is version 0 with no parts, so nothing is rewritten, and an instrument that never changes does what
it did. Links still compare the digest of the first description, which therefore never has to change in step on
many hosts. The price is that a host with an empty disk needs that description. It takes it from a host that has
applied the same file. With any other file it is kept out, as before.

## Where tables live

- **Blobs** are unsynced and never repaired.
- **Inside the settings.** 8 MB for the reference instrument, to 40 nodes, every 5 s.
- **Files that hosts copy to each other** need a repair of their own, and are not in the archive.
- **A stream of their own** needs a writer, keepers, and a commit that another stream's record waits for.
- **Bodies of timing entries (taken).** The plan that names a table is a later entry of the same stream, so it
  cannot commit without it. Readers of timing take only heads. The archive never deletes timing.

At first every node fetched every table, one after another, and passed all to each worker at every change of
settings, a mask's too. Now a node fetches those of the source that it folds, and a worker keeps what it has.
That landed in def9ba2. For the reference instrument it is 0.5 MB a process in place of 8. Loading all its 1,048,576 values from Python in
mid-run, at 4 M events/s, made the next frame wait 848 ms before and 371 ms after, and both runs were exact. The machine
had a load of over 100 on 32 cores, and other frames waited as long, so those single runs show only that nothing stalls.

## The file and the commands

If a reload made the log equal to the file, it would undo a calibration from Python, and so would a restart.
If each host sent only its own last edit, one that had missed an edit would send a wrong difference. So a host sends
all that its file has unlike the first description, the log keeps the last such set, and ingest applies what differs
between the two. A host sends only when its file has changed since it last did, so an old file that is merely
started undoes nothing.

A stated DIFC replaces the computed one. A calibrated bank that moved would so have kept its old d-spacings, with
no sign. That is why a new place ends the calibration.

A sensor's readings may reach an ingest before that ingest has read the change. Before it refuses a name as
unknown, it therefore reads to the end of the timing stream.

## Not built, and how it should go on

- **New banks, monitors and sources** came later: see [instrument-grows](instrument-grows.md).
- **The number of shares.** `Coverage::share_count` allows a change where all shares have one frontier. Workers'
  snapshots, audits and the layout of stripes do not, so it should first be allowed between runs.
- **A place that follows a sensor.** Turning each reading into a change is easy, but wrong: the change takes
  effect some pulses later, and seconds later during a fault, so a fault would alter counts. The timing stream's
  writer should instead hold back a window until that sensor's source has closed it, and make the change at the
  reading's own pulse. Pulses from a reading that differs until the next that agrees with it are the move. The bank
  should be not live for those, so that its charge is right too. Only a settled reading makes a version.

## Limits

If every copy of a table's entry is lost, a node that restarts cannot fold that bank until another table is loaded,
and the windows between must be written off. No test covers that. The generator plays the first description's geometry.

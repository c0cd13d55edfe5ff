# An instrument that grows

## The problem

A new bank, monitor or source needed a new instrument, with a new name, new run numbers and new tokens. Three things stood in the way:

- A source's number is its place in the first description, sorted by kind, and it is in every stored record.
- The banks decide the size of every image and grouped spectrum, and the number of sources that of every ledger.
- Streams, stripes, keepers and the tree are planned when a process starts.

## The decision

The set of banks and sources is a numbered *makeup*. The timing stream keeps the text of each, as parts of the description (`makeup.hpp`).
Sources are only appended, and a retired one is marked absent. Every binning and every run names its makeup, and `Instrument::under` gives the instrument as it then was.
Released data is makeup 0, with no rewriting. Hosts copy the texts from the log, and start their processes again.

Only what is marked as taken was built. The others fail on a case that can be written down.

### Who numbers a new source

| option | verdict |
| --- | --- |
| Hosts first: each takes the new file and restarts, and then an order allows the join. | No frame waits. But two hosts with different files give one number to two sources, and an order that is refused leaves hosts with a row that must be taken back. A host that was off needs a fence all the same. |
| The log twice: one order reserves the rows, and a second allows them once hosts have restarted. | Sound, and no frame waits. It needs someone to give the second order after any crash, and the same fence. |
| **The log once (taken).** A process that meets an unknown makeup stops, and its host asks the log. | One state and one fence. Frames wait for the restart, which is between runs. |
| Processes plan again in place. | Every role's constructor becomes a second code path, for a change a year. |

At 1 M events/s, on a busy machine, in one run each, `examples/small.toml` took 6.3 s to reload, and `examples/powder.toml`, with 200 workers, 5.8 s.
In both, three frames waited over 250 ms, and the longest 0.5 s. The rest of the reload is ingests, archivers and gateways, which take turns. So the second order would have saved half a second.

Ingests do not stop, since sources must carry on and somebody must answer the hosts. `revised` therefore builds a makeup that it does not know from the parts.
Gateways and archivers serve other instruments too, so they only stop following this one.

### What a retired bank leaves

Keeping its bins, as zeros, would make every makeup a prefix of the next. But each reader would then need a rule for dead banks: in geometry checks, divisors, tiles and exports.
Leaving it out (taken) gives readers an ordinary instrument. The price is that a bank's place differs between runs, so requests number banks by the list of all that there have been, and tables are cached by name.

Marking a retired source by a kind of its own would have made most loops skip it for nothing. But a missed loop would then stop archiving or counting its stream.
With a flag, a missed loop only shows it as not live. So roots still gather it, with one share, and whatever it sent in the moment before it was signed off has a tally.

### Stripes

`stripe_starts` divided by all detectors' shares, so a new detector could have lowered another's number of stripes and orphaned an archive.
It now goes by the first makeup, and an added source always has the most that there can be. Existing sources keep their shares, so after a change there may be more shares than workers.

### A file's text depends only on that file

An added source of sensors is retired with its last sensor, while one of the first description needs `retired_sources`.
We first meant to keep added ones too, by listing those that the host knows of. But then a host whose file was never edited would see an edit once it had learnt of the change, and its next reload would retire every added bank.
Retiring the first description's with their last sensor was no choice either: the release allows that edit in mid-run.

## What we found on the way

- A source's first commit set the frontier of its other shares to pulse 0, which was right only for a source that had been there from pulse 0.
- A root that has not restarted may complete windows from before the change, and so pass a new source's frontier.
- The first description's pixel tables were read through the newest makeup, which fails once their bank is retired. Reading the code found it, after the tests had passed without tables.
- A planned run could count to a monitor that was about to be retired, and would never have ended.

## Tests

`tests/e2e/test_growing.py` checks four runs of three different sets against numpy, after a kill of everything. It also has a host that misses the change, and a release's data.
`GrowingStorms` passed 320 seeds, of which CI plays 20. They add but do not retire, and their roster has the new streams from the start.
The two mends of frontiers came from reading the code. With both undone those 20 seeds still pass, so no test holds them.

## Limits

If the log loses a change that hosts know of, the same file must be reloaded before any other change of makeup. No test covers that.
The texts are restated at every barrier, and each repeats the added banks. Differences from the last would be smaller, and were not worth a second form.

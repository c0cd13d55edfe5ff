# A change of banks, and the runs before it

Four faults of [growing an instrument](../instrument-grows.md), found by following its manual on a running cluster.

## Retiring a source gave up a stopped run's events

"Between runs" was judged by timing alone. But a run that is stopped still waits for each source's backlog. A reload that retired such a source signed it off,
and the backlog was refused: in the trial, 108,000 of a bank's 216,000 events. The run listed the gap, but nobody had been asked.

Timing now keeps where its last run ended. Before it orders the change, the host asks each source that would be retired for its watermark, and refuses if that is before the end.

| option | verdict |
| --- | --- |
| Accept, and sign the source off once it has caught up. | A readout that restarts with its spool would have to join while retired, and the reload would report a change that is only half made. |
| Refuse while the source is joined at all. | A dead readout between runs is the usual reason to retire one. |
| Have timing's writer refuse. | It does not know the other streams' watermarks. |
| **The host asks first (taken).** | The question and the order are two steps. So the order is [refused if a run has ended between them](retirement-races-with-runs.md). |

## Late events of a source that the run did not have

A run lists no gaps for a source that came after it. So the root took such late events for live, and a reduction gave their job the number of timing's stream.
The recount, which goes by the source's own records, had them as not live, and said `DIFFERENT` for good. All three now tally them as not live.

## `histogram rebin` failed on every instrument

It sends the histogram's description back without the keys that only describe it, and `makeup` was a new one of those.

## A new source was turned away after the reload

`halvard reload` returns when its own host has finished. An ingest on another host, which had yet to be replaced, then answered "has no source 'rear'", and the source's program ended.
Making the reload wait for all hosts would not help where a host's `halvard up` is dead. So an ingest that has seen a later makeup closes the link instead of refusing, and the sender turns to another.

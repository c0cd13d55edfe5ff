# A command takes effect once, and its giver sees it

## Once

Ingest remembers 128 answers. A `run stop` that sat in a paused ingest's socket for 128 further commands
was taken for new, and stopped the next run.

| option | why not |
| --- | --- |
| Remember more | The answers travel in every entry, and any number can be outlasted. |
| Let a command expire by the clock | Safety would rest on clocks. |
| Name the run in each stop | Mends one kind of command. A late mask or close is as bad. |
| **A ticket: where the stream stood before the first try** | One more commit for each command. |

With tickets (030aecf), the stream records from which entry on it has every answer. An unknown id with an
older ticket may be a repeat, and is refused. The ticket must come from the first giver, as a gateway can be
paused too, so the API offers it. A command without one gets its ticket at the gateway.

## Seen

After `start_run`, the newest run was the old one until the new one's first frame, and for ever with the beam
off. A second mask edit began from the mask before the first.

| option | why not |
| --- | --- |
| The answer waits for the frame | With the beam off there is none. |
| The client passes a token back | Each CLI command is a new process. |
| **Gateways follow the timing stream's end** | A read also surveys that stream, beside the frame stream. |

Every timing record says what the commands come to, so a gateway that starts needs only the last entry.

## Refusals in every entry

Each entry's state held up to 512 unheard refusals with their sentences: after 6,000 refused batches, 2,000
saved events took 200 MB of archive. With one bit each and only the last sentence they take 2.5 MB. The
writer still has every sentence in memory, so only a takeover loses any. Refused commands keep their cause
for the last 8 answers.

Still in every entry, each within its stated limit: the cursor, the open pulses, and changes planned ahead.

## Two narrow storms that seemed to lose a run

Seeds 2014900 and 2020880 of `storm_main --narrow` at a7a8575 said that a run "did not start and finish" and "did not stop". Each command
took effect once, where its reply said. The run was started and stopped after the script's last pulse, so no window held it, and its plan
took over a second to reach the viewer. The harness waited 200 ms, saw a book without runs, took that for "all are retired", and judged.

`Cluster::finish` now waits until every run whose start was answered is retired, within the same limit. The judge is unchanged, so a run
that is really lost still fails. The `EmptyRun` test pauses the roots for a second, and gave both messages before the change.

The first form of that wait (9f762f0) asked whether a viewer had seen the run retired. Viewers that restart skip commits, so it failed three
sound storms in about 2,000. It now reads the summaries, and `UnseenRun` tests that.

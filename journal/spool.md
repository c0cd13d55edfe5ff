# A source's spool

## The problem

Detector electronics cannot replay. The library's buffer was memory only: it lasted 17 s at 5 M events/s, and 2 s at 40 M.
After that `send` blocked, and the readout lost packets without anybody being told. A crash lost the whole buffer, and a
source could not start while the cluster was away.

## Choices

Only the chosen design was built. The others were rejected by argument, and not by measurement.

**When to write.** Writing each batch before sending it is simplest, and leaves nothing to lose in a crash, but puts a sync on every
frame's path. Writing every batch beside sending it costs 125 MB/s, or 10 TB a day, of a disk that is needed a few minutes a year.
So a batch is written only when it has had no outcome for 50 to 100 ms. With a healthy cluster the spool writes nothing, and a crash
costs at most that time and one sync, on top of the time that the program is down, which is longer.

**Exactly once.** The spool's place (its id, its life, the batch's number) is each batch's cursor, which the cluster already saves
in one step with the batch. That needed no change to the ingest, the protocol or the log's formats. The life is needed because the
cluster can be ahead of the disk: a life that starts alone would use numbers again that are already saved. A new field beside the
cursor would have let a program have both. But a program's cursor would be wrong in just that case, as the spool's last cursor
may be behind the cluster's, and a source that can replay needs no spool. So the two exclude each other.

The cursor remembers one spool only. The file `identity` therefore notes what the cursor named before this spool sent anything. If
the cursor names a third thing, something else has run meanwhile, and the spool is refused instead of being sent twice.

**One rule for every unknown loss.** A crash, a torn end, a damaged record and a lost disk all show as a record that does not
follow the one before. The reader therefore need not tell a torn end from damage, and looks for the next sound frame in both cases.
The next watermark declares lost all from the saved watermark to the highest pulse told of. The first idea was to end the loss
before the new life's first pulse, but a readout starts in mid-pulse, and with packets out of order in the middle of several.
The second idea stopped at the highest pulse told of, and the random test in the simulator broke it in each seed that was looked at: after a quick
restart the first packet may be a straggler that closes an old pulse, while a missing packet was of a newer one. So the cursor also
keeps how far out of order the source has ever been, and the loss reaches that much further.
The price is one good pulse for a program that sends whole pulses. The cursor says whether such a loss is still owed, so a second
crash does not forget it.

The loss is worked out when the batch is sent, and not when it is spooled. Only then is the true watermark known: the cluster may
have saved more than the disk holds, or refused a wild one, and a loss that reaches into closed pulses is refused. That batch
travels alone, which costs two round trips.

**When it is full,** the newest batches are dropped, not the oldest. The oldest may be on their way to the log already, and dropping
the newest needs no file to be rewritten. One small record stands for all that were dropped together.

**Python's `try_send`.** Asking `halvard send` would put a round trip in each call, and the question would queue behind a batch that
is waiting in the pipe. Instead that program tells how full it is every 20 ms, and Python adds an upper bound for what it has written since.

**Closing after a fork** took 32 s because the child held the pipe open, so that `halvard send` never saw its end. A line that says
"the end" would have mended closing, but not a parent that crashes. The child now lets go of the pipe as it is forked.

## Figures

At 2191c91, on one machine of 32 cores that other work kept at a load of 45 to 95. Each is one run.

- `tests/e2e/readout_outage.py` at 40 M events/s for 18 s, on `powder` with 16 workers, with every ingest and log node stopped for 15 s:
  all 719,988,480 events were saved, and the recount was exact. The spool reached 2.0 GB, or 3.3 bytes an event, and the buffer 130 MB.
  The backlog was gone 13 s after the outage. A minute's outage was not tried, for want of disk.
- From `send_events` of 80,000 events to its outcome, 500 times in turn: 6.4 ms at the median and 8.5 ms at p90 without a spool, and 6.5
  and 9.1 ms with one. The p99 was 12.7 and 18.9 ms, which is five samples each.
- The fuzzer ran 197,000 inputs through the reader without a fault.

## Known limits

- A missing packet went undeclared if it was further ahead of the packets after it than any had been before. We thought that only syncing each packet's pulse would close that.
  [The clock does](bugs/killed-lifes-packet-from-far-ahead.md), if pulses come in real time.
- A batch that was refused just before a crash used to be judged again, and tallied twice as `left_out`. Its refusal now moves the cursor (`Spooling.ABatchThatWasRefusedIsNeverSentAgain`).
- Readings that a full spool drops are not counted. Each gets the outcome `lost`, and the run has the gap and an omission, so no answer is wrong.
- What it cannot send, it [sets aside](setting-aside.md).

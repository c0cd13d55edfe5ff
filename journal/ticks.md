# Taking out a detector's tick

## The problem

Times travel in ns, but a detector counts ticks: 100 ns at SNS, and 1/88.0525 MHz (11.357 ns) at ESS.
So 6.6 or 3.5 bits of each event said nothing, in three journals and two archives. At ESS the event's
and the pulse's time are each cut to whole ns, so times of flight have no common divisor, and the
pattern of roundings differs with each pulse.

## The choice (078e6a3)

A block may hold counts, and a scale of 16 bytes: `time = (start + count * period) >> 32`. The packer
guesses the period from 32 of a batch's times, by their greatest common divisor or else from a list of
known clocks. For each block it then finds the starts that give back all 256 times. If there is none,
the block is stored as before. A wrong guess therefore costs bytes, and never changes a time.

`blocks_bench`, on one bank's pulse of 83,333 reference events, with AVX-512 on a busy machine:

| clock | bytes an event, sorted | sort and pack, M/s | unsorted: bytes | pack, M/s | unpack, M/s |
| --- | --- | --- | --- | --- | --- |
| none | 3.28 | 235 | 5.06 | 728 | 5,370 |
| 100 ns | 2.59 (-21%) | 229 | 4.38 | 668 | 4,590 |
| ESS's | 2.97 (-10%) | 224 | 4.75 | 684 | 3,670 |

It costs a reader 0.03 ns an event at 100 ns, and 0.09 ns with ESS's clock. For data with no tick, the
old and new code were alternated twice (CPU time, medians of five, in µs): sort and pack 384 and 399
against 385 and 390; pack 120 and 120 against 110 and 108; unpack 16.4 and 16.1 against 16.5 and 18.1;
unpack in time order 25.8 and 25.7 against 22.2 and 23.2. The fold itself is unchanged, and was not timed
again. The ticked times are the reference traffic cut to each clock, not a facility's recording.

## Rejected on paper

- **One start for the whole batch.** 83,333 times leave a start only 1/35,221 ns of room, and a period
  with 32 bits of fraction drifts by up to 0.0007 ns over a 71 ms pulse. One stray time would also
  spoil the batch. 256 times leave about 0.008 ns.
- **A bit of remainder for each event,** instead of a fitted start: 32 bytes a block, against 8.
- **Estimating any period from the data.** It needs sorted times, which data with no tick would pay for.
- **Sorting by ns, and converting afterwards.** A stair needs order in the high bits of what is stored,
  so a monitor or hot pixel would lose its stair. The sort's buckets are cut by counts instead.

## What it misses

A block's width is whole bits, so 100 ns gains 6 here rather than 6.6, and the scale takes half a bit
back. Times that passed through 32-bit floats, as in SNS's NeXus files, are not exact multiples, and are
stored as before. So is a batch with a stray time among the 32 that are sampled.

# What the page and Python say about their numbers

The counts were exact, but the words and divisors around them were not. Each fault below was seen by
using c06fc0c as a scientist would. The changes are db31175, eb9d0bc, e2e3473, 394de43 and f8c1f23.

## Live, and why not

`live` meant "a frame came within a second". With the timing source dead, the root publishes provisional
frames, ten a second and later one, so a dead instrument stayed green. It now means that a *new window*
was published. Corrections do not count either.

`problems` was every complaint of every log node, ingest and root, up to twelve. One fault troubles all
that lies after it, so two paused log nodes gave ten messages, and one blamed timing. Now the path is
walked in order (log, ingest, root, timing, missing sources) and the first fault is named. The Health page
still has the rest. Two things needed care:

- Among 45 log nodes, two that are down need not hold this instrument's streams. They are blamed only if
  fewer than two work, or a writer also reports trouble.
- A provisional frame is not proof of a stall, since timing may sign off just after it, and no frame says
  so. A memory of a few seconds was considered, and would raise a false alarm at the end of a generator's
  play. The root's own report settles it, so provisional frames keep the survey going.

## The mask of a sum

| option | why not |
| --- | --- |
| Keep the mask in the run's summary | It does nothing for `last:`, `since:` and `pulses:`, nor for runs of c06fc0c. A mask can be 65,536 ranges. |
| Put it in each picture | Up to a megabyte of JSON, ten times a second. |
| The masks at the first and last pulses | A pixel masked in the middle of a run, and freed again, would pass for one with a full exposure. |

So the mask is a view of its own, sent only when the versions in the sum change. The gateway already
looked binnings up by pulse. It now finds every version between two pulses by halving the gap between
known ones. None of the alternatives was built.

## A range inside one window

Widening the range to the windows that it touches would give counts, but adjacent ranges would then
count a window twice, and the manual promised "the windows that begin in that range". So the range is
refused. A range whose windows have not all come is no longer called complete.

## A silent sensor

A sensor that is sent only on change and a dead one look the same. Asking whether its source is connected
does not tell them apart, since one source carries many sensors. Asking for one new reading passes a sensor
that dies during the hold. So a hold needs two new readings that far apart, and `on_change=True` is the
caller's statement that silence is steady. Without a hold nothing is claimed about time, and the last
reading still counts.

## Adding banks with different exposures

The gateway's first divisor for a sum of banks made the total right, but not each bin. With one bank live
for 4 of 20 pulses, two bins read 7.71 and 202.29 for a true 8 and 202. Where a histogram is kept by bank,
the page now asks for a row for each bank and divides before it adds. That multiplies the spectrum's bytes
by the number of banks, so it is done only while a normalised sum has gaps. A histogram with one group for
all banks cannot be taken apart, and is not normalised (see live-pulses.md).

## Links under Run totals

Replacing `sum=run` with `sum=run:17` would stop a wall display at run 17. So the page keeps following,
and writes `run=17` beside it. Only an address that the page did not write itself pins the run.

## "Row 0 is at the bottom" on a busy machine

The first guess was a late font. A log of the canvas's size and caption during loading showed three causes:

| condition | what happened |
| --- | --- |
| The page opens within a second of the last frame | The default sum turns from the last 10 s to the run, and the image is blank until the next picture: 30 ms when quiet. This gives the background's colour. |
| The font comes 1.5 s late | A header wraps, and the canvas is 310 pixels high instead of 337 until then. |
| The CPU is 20 times slower | A banner comes and goes, and moves the canvas by 32 pixels. |

The blank is intended, since a picture of one sum is never shown under another's name. The test now starts
once the instrument is idle, and finds the bank afresh in the same step as it reads a colour.

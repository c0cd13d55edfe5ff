# Plotting in the viewer: uPlot and a canvas, not @h5web/lib

## The problem

The page must redraw a detector image, spectra with error bars and time series ten times a second, and
show its first picture within 500 ms. Scientists know H5Web from NeXus files, so it was the first choice.
The machines that will show the page include control-room desktops and remote sessions with no GPU.

## The trial

Two pages got the same traffic: a 512 x 512 image on a log scale, a 2,048-bin spectrum with error bars
and a 600-point rate, all new every 100 ms. A frame counts if it reaches an animation frame of its own.
Headless Chromium with no GPU, so WebGL ran on SwiftShader. Each row is three trials of 6 s, with CPU
summed over all of the browser's processes. The machine had 32 cores and little else to do. The source
is in `alternatives/plotting/`.

| | frames a second | browser's cores | first picture (ms) | bundle |
| --- | --- | --- | --- | --- |
| @h5web/lib 17, all cores | 6.8, 7.3, 6.7 | 7.6 to 8.2 | 429, 350, 326 | 1,288 kB |
| @h5web/lib 17, 2 cores | 6.8, 5.7, 5.1 | 1.9 to 2.1 | 495, 430, 490 | |
| uPlot and a canvas, all cores | 10.0 each | 0.11 | 287, 309, 278 | 56 kB |
| uPlot and a canvas, 2 cores | 10.0 each | 0.11 to 0.12 | 388, 449, 385 | |

H5Web looked right at once, with axes and a colour bar for free, but it did not hold 10 Hz and cost 70
times the CPU. The trial is unfair to it in two ways: a GPU would take most of that work, which could
not be measured here, and the uPlot page had no colour bar or image axes. Neither changes the choice,
since the page has to work without a GPU. The price was writing the image's layout, zoom and colour bar.

## What the real page taught

- **Hot pixels took the colour map.** A few pixels a thousand times brighter left the rings a dull
  blue, even on a log scale. The ends of the bar now pass over 0.3% of the cells, from a sample of 10,000.
- **A colour cannot be a read-out.** Live images come as one byte a cell, and at most 150,000 cells, to
  stay within 2 MB/s. The pixel under the pointer is therefore a view of its own, with its exact count.
- **A grid wastes space on unequal banks.** With cells sized for its largest bank, the `sans` example
  was drawn at about half the scale. Banks are now set like words on lines.
- **A full history slowed the pictures.** The memory test runs 100 windows a second, so that the 18,000
  windows of history fill in three minutes. Memory was flat, but pictures fell from 1,221 to about 500 a
  minute as it filled: every frame regrouped all windows for four plots. Spans over a minute and the
  plot against a sensor are now drawn once a second, and the others read only their own windows. The
  same test then gave 2,567 pictures in the first minute and 1,624 to 2,163 with the history full.

## Figures of the finished page

`npm run measure -- speed`: the powder example at 40 M events/s, headless Chromium with no GPU, at
1440 x 900. A first picture counts from navigation, with an empty cache, until the image and all four
plots are drawn. Pictures were counted for 15 s with two regions open. Both runs shared the 32 cores
with other work, and the first had priority over it.

| machine's load | first picture, 10 visits | pictures a second | longest gap | browser's cores |
| --- | --- | --- | --- | --- |
| about 40 | 376 to 482 ms | 10.05 | 130 ms | 0.92 |
| 77 to 99, no priority | 807 to 1,284 ms | 7.73 | 808 ms | 0.83 |

The first picture has little margin. In a trace of one slow visit, script and layout took most of it.

Memory (`npm run measure -- memory`, two regions, 30-minute span, heap after a collection):

| windows so far | 6,000 | 12,000 | 18,000 (full) | 24,000 | 30,000 | 36,000 | 42,000 | 48,000 | 54,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| heap (MB) | 6.0 | 8.0 | 10.2 | 10.1 | 10.4 | 11.4 | 10.6 | 10.9 | 10.9 |

Buffers stayed at 0.4 to 0.5 MB, and the page at 488 to 493 nodes.

With the gateway that sent the pictures killed 24 times, the page showed the third frame after each kill
within 224 to 389 ms, where 200 to 300 ms is the wait with no fault. The machine's load was about 80.

## Other runs and curves

A run that is laid over a spectrum is one more view, with its own divisors. Subtracting is not done in the page: it asks for a [curve](curves.md), so that the errors and the refusals
are the same as in Python. Slices side by side share one colour scale, since each with its own would hide what differs between them.

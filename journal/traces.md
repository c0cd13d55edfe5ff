# Naming what a slow frame waited for

## The problem

Three stalls of about a second on 48 machines were never explained. A frame's stamps are each the latest over its parts, so they name no process, and they come from several hosts' clocks.

## What was tried

| design | result |
| --- | --- |
| More stamps in the stored frame | Not built. A viewer's mark of a frame is a hash of its stamps, so released frames would seem to be of another history. |
| The root compares the stamps of the part that came last | Built first. In the simulation, whose clocks are wrong on purpose, a pause of 0.8 s was traced as 1,897 s of waiting for a source. |
| **The root times what it sees itself** | Taken. It reads every source's watermark anyway, so it knows when a window closed, when the last part came, and when the commit did. The fold is a difference of one node's two stamps. |

The price is that a node's reading and its delta's way to the root are one step. What happens before the root reads the window can only be told between clocks, so it
counts as the time beyond the quickest of the last 100 windows. That too went wrong at first: pulses with made-up times looked ever later. Times over a day from the present now count as never late.

A slow frame is no problem in the status, since a busy machine would then never be clean. The way from the log to a viewer is not traced.
**The three stalls themselves have not been found,** since nothing was run on separate machines with this.

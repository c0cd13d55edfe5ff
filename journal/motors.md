# Geometry that follows a motor

## The problem

With a detector's arm at 2°, Q was silently halved: the description still had it at 0°. A script could change the description, but the pulses between the
move and the change were counted wrongly, and nothing said so.

## The design

Following and judging are apart. The root orders a change when a motor has come to rest, and may do so late, twice or never. Each frame judges for itself whether its
readings were within the tolerance of its own description, and [the sorter of slices](slices.md) leaves out the windows that were not.

| choice | the other option, and why not |
| --- | --- |
| The change records only the reading, as a part of its own. | Rewriting the bank's place or the band would race with a user's change of the same part, add an offset twice, and save a table at each move. |
| A histogram lists the motors that it depends on, and is rebinned if they change. | Tagging each delta with them would let one binning have an exposure for only a part of its pulses. |
| A lagging window is left out whole. | By pulse, every such histogram would be folded six times as large, to save under 0.1 s a move. |
| A motor must rest for two windows. | A change for each reading makes every worker rebuild its tables ten times a second, and a moving motor still lags. |
| A reduction makes a geometry for each lagging pulse. | A mean over the window puts events where the motor never was: 1 pulse at 0° and 99 at 90° must give two spots. |

So a crystal that turns without stopping shows nothing live in h, k and l, unless its tolerance is wide. It must be reduced afterwards.

## What failed

The follower first ordered nothing until frames had passed its last change. A second motor that came to rest meanwhile then waited for as long as timing stood,
which the first test showed. It now waits for each motor apart.

# Unwrapping by the choppers' band

## The problem

At 62 m and 60 Hz, a period spans 1.06 angstrom. A readout that stamps from the latest pulse gave every neutron of a band
from 2.4 angstrom a false wavelength: 8% of silicon's events fell in its peaks, against 87% when unwrapped by hand.
A simulation also showed that the pulse matters as well as the time. With a flipper that turns every 4 pulses, going by the
pulse of arrival turned a ratio of 10 into 0.93, and vetoing a bad pulse removed none of its neutrons.

## Where the periods are put back

| option | verdict |
| --- | --- |
| In the source library or in ingest | Not built. The saved events would depend on a band that may be wrong, and could not be reduced again. Events would also move into pulses that are closed. |
| In the fold, with windows and runs going by the stamp | Chosen. The log holds what the readout said, and Kafka and files need no code of their own for it. |

## How the fold learns of earlier pulses

A window's events may come from pulses of the window or the run before.

| option | verdict |
| --- | --- |
| Each reader remembers the windows that it has read | Not built. A reader that starts at a barrier, a stand-in, a backfill and the recount would each have to read further back, and a deletion may have taken those entries. |
| The timing stream's writer puts as many pulses in each window as the band needs | Not built. That number depends on the furthest pixel, so ingest would need the tables of places. A band that begins at a pulse would find no history. |
| Every window has the last 64 IDs, as two masks and a list of periods | Chosen. It is at most 20 bytes a window where there are no periods. A share's delta stays a function of one window. |

## The rule

- **Whole periods in double precision.** The first plan rounded them to nanoseconds, so that a flight stayed a 32-bit integer and the
  estimate needed no change. A third of a nanosecond moves about 30 events in a million across bins of 10 microseconds, so nobody who wrote the
  obvious formula would have matched our counts. It also capped flights at 2.1 s.
- **Never forwards.** A plain remainder would give a time beyond the band to a later pulse, which the window may not have. Leaving such
  times alone also lets a monitor send whole times with no further key.
- **Pulse skipping goes by ID,** not by the first pulse seen, so a result does not depend on where a run or a backfill began.
- **A monitor before the flipper** takes the period in which the neutron reached it. The period in which it would have reached the flipper lies in
  the future, so each window would wait for the next one's timing, and for ever when timing stops. Each state lasts as long at every distance,
  so a steady beam gives the same sums.
- **No check of reach under a band.** An axis that misses the band is empty, not wrong. Refusing it would also refuse every order in which a band
  and its histograms could be changed.
- **The band is a part of its own.** In the part `instrument`, a script that sets only `moderator_distance` would have switched unwrapping off.
- **A bank or monitor without a flight path is refused.** It would otherwise be vetoed by other pulses than the banks that it normalises.

## The export

At first it kept times as they were stamped, as other facilities' files do, and recorded the band. Mantid took those times for whole ones, so it now
[lists each event under its own pulse](bugs/files-that-their-readers-misread.md).

## Cost

On one core of a busy machine, with `fold_bench`:

| job | M events/s |
| --- | --- |
| The reference job with no band, before and after, five runs each in turn | 252 to 413 with a median of 337; 300 to 379 with a median of 352 |
| One d-spacing axis with no band | 786 |
| The same, unwrapped | 353 |
| The same in numpy, from unpacked arrays | 82 |

A fold without a band takes one branch more for each block, and the same loops as before.

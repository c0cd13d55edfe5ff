# A filtered reduction claimed pulses that it had left out

Found by an independent test of curves and reductions, by a model. A bank moved 2 s into a run, and the first 2 s were reduced. The result claimed 186 pulses for 120, its I(Q) was refused, and the notes on its backgrounds were the wrong way round.

## Cause

A result recorded only the windows that had been read, which go on for 64 pulses after a filter's end. The gateway took those for its extent, and the geometry at their end for its geometry.

## Fix

The planner records the stamps that a passing pulse's events may have, and the versions of the settings in force at those. A curve looks only at those versions, so a `where` filter can also step over a change in the middle.
Under a band the stamps go on for the longest flight, since masks and geometry go by the stamp. Cutting the extent at the filter's last pulse would have hidden a mask that took the slowest neutrons.

## Cost

A result has two more fields, `stamps` and `versions`. One that was saved without them is taken to cover all that it read, as before, until it is replaced.

Tests: `test_a_filter_has_the_geometry_of_the_pulses_that_pass` and `test_a_filter_has_the_mask_of_the_pulses_that_pass`.

## Ruled out

The tallies `masked` and `events` of adjoining filters do not add up to the run's. Each reduction tallies every event that it read, so that it can be checked against the frames, and a masked event is tallied before a vetoed one.
No rate uses those numbers. The manual now says which numbers add up.

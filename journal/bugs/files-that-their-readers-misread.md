# Files that their readers misread

**Found by.** A model that used the product as a visiting scientist would, and read the files by their usual readers' rules.

**How it was checked.** orsopy 1.2.1 and scippnexus are on conda-forge, and the tests run them. Mantid is not, so we read the source of its `LoadNexusLogs`, `LoadEventNexus` and
`BankPulseTimes`. `tests/nexus/test_mantid_rules.py` applies those rules. No export has been loaded in Mantid itself.

## Periods

Mantid calls a file corrupt if `period_log` goes higher than `periods/number`, and exports had no such group.

Adding the group would not have been enough. Our log had 64-bit integers, and most versions of Mantid that we read take only integers of up to 32 bits for a log. They warn and go on without it,
so all spin states would have been added up. The report's own script would have passed. The log now has 32 bits.

The new group also woke a check in the replay, which refused "several periods, but no period_log" whenever every pulse was vetoed. Such a replay had also put all its time in period 0. Both now go by whether there is a log.

## A band's times

Exports kept times as stamped, and the manual told readers to unwrap them. Mantid cannot know that. In the test, flights of 36 to 54 ms read as 0 to 17 ms, and nothing said so.

| option | verdict |
| --- | --- |
| Keep the stamps, and warn. | The reader still gets wrong wavelengths. |
| Add the periods to each time, and leave the event under its stamp. | Wavelengths are right. But spin states, filters by time and by charge go by the wrong pulse, and with pulse skipping most events lie under pulses that made none. |
| Write both forms. | Twice the size, and Mantid loads every NXevent_data that it finds. |
| List each event under its own pulse, with its whole flight, and keep the stamps in `moved_events`. | Chosen. That table already existed for skipped IDs, so the replay needed no change, and reads old and new files by the same code. |

A reader takes the period from the pulse too, while ours is the one in which the neutron passed the flipper. Where the two differ, the event goes under the next pulse of its period.
Its pulse time is then a few periods late, which matters less than a wrong spin state. The period comes from the recount's routine, so there is no third copy of that rule.

**Costs.** `moved_events` has 32 bytes for each bank, stamp and lag that has events. The writer holds one source's events of the last 64 IDs, which is 180 MB for 5 M events/s at 14 Hz.
Both figures are arithmetic, and the export's speed was not measured again. A replay reads at most 33 million rows for one bank, which is two days at 60 Hz with three lags.

**Left.** A reader bins events that are out of band, or whose period is unknown, though our histograms do not. Moving them out of the bank would make its image differ from the run's.

## The run's doubt

A run whose gate never opened had 11,423 counts and no charge. They are slow neutrons of the pulses before it: in the test, 1 + 2 + 3 for lags of 1, 2 and 3. The record has a `beam_doubt` and a `monitor_doubt` of 1,
and rates and curves are refused, so those were right. But the file's entry had no doubt beside its `proton_charge`, which is the one that Mantid divides by. Only its banks and histograms had. The entry now has both doubts.

## ORSO and GSAS

orsopy's default for a missing `polarization` is "unpolarized". No description says whether a beam is polarized, even without periods, so every file now says null.
A GSAS file by d-spacing said only its DIFC. It now says that DIFA and TZERO are 0 in its times.

## An offset on the flight times

A replay applied `scaling_factor` to `event_time_offset` and passed over `offset`, though it applied both to logs. It now applies both. An `offset` that is a date is the pulses' origin, and shifts nothing.

# Faults that other live systems have had

Users of other neutron software have reported each of these. To find a test, search `tests/` for its name.

| fault | what happens here | tests |
| --- | --- | --- |
| One timestamp far in the future stalls all output, and nothing looks wrong. | It moves no watermark, and is reported. | `AWrongClockIsReportedAndChangesNothing`, `AWildPulseMovesNothing`, `OneMessageFarAheadMovesNothing` |
| The next run loses data while one partition is still in the last. | Both runs wait, and get their own pulses. | `a_partition_that_is_still_in_the_old_run`, `ALongSilentSource` |
| A run never ends, because no more data comes. | The bridge ends it on time. Any other silent source is named, with the command that closes it. | `a_run_stops_while_producers_are_idle`, `a_silent_source_holds_a_run_open` |
| A partition is skipped, or an outage ends the service. | It waits, and the totals are equal. | `a_partition_without_a_leader`, `a_broker_outage`, `an_outage_of_the_log` |
| An empty pulse list, or milliseconds taken for nanoseconds, give a wrong time. | The first is no pulse, and the second is reported. | `EmptyVectorsAreNoPulseAtAll`, `ReportsABadClockAndAWrongUnit` |
| Readings that are sent again fill the memory. | A repeat takes none, a conflict is reported, and the rest are put in order. | `OrdersReadingsAndKeepsEachOnce`, `AllKeepTheirPulsesThroughALongBeamTrip` |
| Controls wait behind data that lags. | Regions, masks and stops are answered while no window can complete. | `controls_answer_while_the_data_lags` |
| A slice lacks a reading that had not changed. | Every later frame and export has it, also after restarts. | `a_reading_that_never_changes` |
| One quiet spell ends the live view. | Viewers stay, and find restarted gateways. | `viewers_outlast_an_idle_beam` |
| A new viewer waits long for its first result. | It gets the whole picture at once, even with the beam off. | `viewers_outlast_an_idle_beam`, `ANewViewerGetsItAtOnce` |

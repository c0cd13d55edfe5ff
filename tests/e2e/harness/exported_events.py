"""An export's events, as Mantid reads them and as their sources stamped them."""

import numpy as np


def listed_pulses(group):
    """For each event, the position in the run of the pulse that it is listed under."""
    index = group["event_index"][()].astype(int)
    return np.repeat(np.arange(len(index)), np.diff(index, append=len(group["event_time_offset"])))


def as_stamped(entry, group):
    """Each event's stamp, and its time from that."""
    stamps = entry["DASlogs/pulse_id/value"][()].astype(int)[listed_pulses(group)]
    times = group["event_time_offset"][()].astype(int)
    for rows in entry["moved_events"].values():
        if entry[rows.attrs["events"]] == group:
            for stamp, first, count, added_ns in rows[()]:
                stamps[first : first + count] = stamp
                times[first : first + count] -= added_ns
    return stamps, times


def periods_in_mantid(entry):
    """Each pulse's period and each period's charge, by the rules of Mantid's event loader."""
    log, stated = entry["DASlogs/period_log/value"], entry.get("periods")
    assert log.dtype == np.int32, "a log of wider integers is passed over"
    assert stated is not None, "the file is called corrupt"
    assert stated.attrs["NX_class"] in ("IXperiods", b"IXperiods")
    assert stated["number"].dtype == np.int32
    assert stated["number"][()] == log[()].max() == len(stated["proton_charge"])
    assert len(log) == len(entry["DASlogs/proton_charge/time"]), "all events go to period 1"
    return log[()], stated["proton_charge"][()]

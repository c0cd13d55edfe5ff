"""Small NeXus event files, written the ways that facilities write them."""

import h5py
import numpy as np

START = "2024-03-01T12:00:00Z"
START_NS = 1_709_294_400 * 10**9
PERIOD_NS = 50_000_000
PULSES = 30
SECONDS = np.arange(PULSES) / 20
ALONG_BEAM = {"transformation_type": "translation", "vector": [0, 0, 1], "depends_on": "."}


def group(parent, name, nexus_class):
    made = parent.create_group(name)
    made.attrs["NX_class"] = nexus_class
    return made


def field(parent, name, values, options=None, **attributes):
    made = parent.create_dataset(name, data=values, **(options or {}))
    made.attrs.update(attributes)
    return made


def draw_events(first_id, ids, seed=1, most=400):
    """Each event's pulse, id and time of flight in whole microseconds. Pulse 7 is empty."""
    random = np.random.default_rng(seed)
    counts = random.integers(1, most, PULSES)
    counts[7] = 0
    pulse = np.repeat(np.arange(PULSES), counts)
    pixel = random.integers(first_id, first_id + ids, pulse.size)
    return pulse, pixel, random.integers(0, 50_000, pulse.size)


def add_events(parent, name, events, pulses=range(PULSES)):
    """As ESS writes them: nanoseconds since 1970."""
    pulse, pixel, tof_us = events
    data = group(parent, name, "NXevent_data")
    field(data, "event_id", pixel.astype("u4"))
    field(data, "event_time_offset", (tof_us * 1000).astype("i4"), units="ns")
    times = START_NS + np.array(pulses, "i8") * PERIOD_NS
    field(data, "event_time_zero", times, units="ns", start="1970-01-01T00:00:00Z")
    field(data, "event_index", np.searchsorted(pulse, pulses))
    return data


def add_log(parent, name, seconds, values, **attributes):
    log = group(parent, name, "NXlog")
    field(log, "time", np.array(seconds, "f8"), units="second", start=START)
    field(log, "value", values, **attributes)
    return log


def replace(parent, name, values, options=None, **attributes):
    del parent[name]
    field(parent, name, values, options, **attributes)


def write(path, events, change=None):
    """A file with one group of events, after `change(group)`."""
    with h5py.File(path, "w") as file:
        entry = group(file, "entry", "NXentry")
        entry["start_time"] = START
        data = add_events(entry, "events", events)
        if change:
            change(data)
    return path


def add_panel(entry, shape=(4, 16)):
    """64 pixels with ids from 1, 4 m behind the sample. Seen from there, id 1 is at bottom left."""
    bank = group(group(entry, "instrument", "NXinstrument"), "bank", "NXdetector")
    row, column = np.divmod(np.arange(64), 16)
    field(bank, "detector_number", np.arange(1, 65).reshape(shape))
    field(bank, "x_pixel_offset", ((7.5 - column) * 0.01).reshape(shape), units="m")
    field(bank, "y_pixel_offset", ((row - 1.5) * 0.01).reshape(shape), units="m")
    bank["depends_on"] = "place"
    field(bank, "place", 4.0, units="m", **ALONG_BEAM)
    return bank


def add_carriage(entry, seconds, metres):
    """A panel whose distance is logged."""
    bank = add_panel(entry)
    del bank["place"]
    add_log(bank, "place", seconds, metres, units="m").attrs.update(ALONG_BEAM)


def ids_by_row(bank):
    """The ids of a bank that is described by `first_id`, from its bottom left."""
    along, across = bank.get("id_order", ("right", "up"))
    row, column = np.indices((bank["height"], bank["width"]))
    steps = {"right": column, "left": column[:, ::-1], "up": row, "down": row[::-1]}
    stride = bank.get("row_stride", steps[along].max() + 1)
    step = steps[along]
    if bank.get("alternating"):
        step = np.where(steps[across] % 2, step.max() - step, step)
    return bank["first_id"] + step + steps[across] * stride

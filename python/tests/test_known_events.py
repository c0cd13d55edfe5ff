"""Orientation, axes and normalisation, against values worked out here from the events as sent."""

import csv
import io
import json
from types import SimpleNamespace

import halvard
import numpy as np
import pytest
from harness.program import PATIENCE, PROGRAM
from harness.with_scipp import run_with_scipp

FACILITY = """
[[instrument]]
name = "known"
pulse_hz = 60
window_pulses = 6
moderator_distance = 10
processes = { workers = 3, nodes = 1, mergers = 0 }

[[instrument.bank]]
name = "wide"
width = 7
height = 3
first_id = 100
distance = 2
two_theta = [30, 150]

[[instrument.bank]]
name = "tall"
width = 2
height = 5
first_id = 10
distance = 1
two_theta = [60, 90]

[[instrument.monitor]]
name = "beam"
flight_path = 9

[[instrument.histogram]]
name = "image"
"""
AXES = {
    "tof": halvard.Axis("tof", 1000, 15000, 37),
    "wavelength": halvard.Axis("wavelength", 0.5, 5, 41),
    "d_spacing": halvard.Axis("d_spacing", 0.3, 8, 43, logarithmic=True),
    "q": halvard.Axis("q", 0.5, 20, 47),
}
BANKS = {"wide": (100, 7, 3, 2.0, (30, 150)), "tall": (10, 2, 5, 1.0, (60, 90))}
PLANCK, NEUTRON_MASS = 6.62607015e-34, 1.67492750056e-27
# Six pulses come before the run and six after it, which no sum of the run may take in.
FIRST, RUN_BEGIN, RUN_END, END = 6000, 6006, 6024, 6030
VETOED = {6008, 6019}


def charge_of(pulse):
    return 0.01 * (pulse - FIRST + 1)


def events_of(pulse, bank):
    """Columns, rows and times of flight. No two pixels are equally bright."""
    _, width, height, _, _ = BANKS[bank]
    position = np.repeat(np.arange(width * height), np.arange(width * height) + pulse % 7 + 1)
    tofs_ns = np.random.default_rng([pulse, width]).integers(1, 16_000_000, len(position))
    return position % width, position // width, tofs_ns


def expected(quantity, bank, pulses):
    _, width, height, distance, angles = BANKS[bank]
    kept = [events_of(pulse, bank) for pulse in pulses if pulse not in VETOED]
    column, row, tofs_ns = (np.concatenate(part) for part in zip(*kept, strict=True))
    if quantity == "image":
        return np.histogram2d(row, column, [np.arange(height + 1), np.arange(width + 1)])[0]
    speed = (10 + distance) / (tofs_ns * 1e-9)
    wavelength = PLANCK / (NEUTRON_MASS * speed) * 1e10
    sine = np.sin(np.radians(np.linspace(*angles, width)[column]) / 2)
    values = {
        "tof": tofs_ns / 1000,
        "wavelength": wavelength,
        "d_spacing": wavelength / (2 * sine),
        "q": 4 * np.pi * sine / wavelength,
    }
    return np.histogram(values[quantity], edges_of(quantity))[0]


def edges_of(quantity):
    axis = AXES[quantity]
    return (np.geomspace if axis.logarithmic else np.linspace)(axis.low, axis.high, axis.bins + 1)


@pytest.fixture(scope="module")
def known(start_shared_cluster):
    cluster = start_shared_cluster(text=FACILITY)
    instrument = halvard.connect("known", cluster.client_file, patience=PATIENCE)
    for name, axis in AXES.items():
        instrument.set_histogram(name, axis, groups_per_bank=1)
    triangle = halvard.Region("wide", [(0, 0), (7, 0), (0, 3)])
    instrument.set_histogram("triangle", halvard.Axis("tof", 0, 16667, 1), region=triangle)
    windows = instrument.windows("image", timeout=PATIENCE)
    sources = {
        name: halvard.Source("known", name, cluster=cluster.client_file, program=PROGRAM)
        for name in ("timing", *BANKS, "beam")
    }
    sources["timing"].close_through(FIRST - 1, jump=True)
    sources["timing"].flush()
    run = instrument.start_run("known", at=RUN_BEGIN)
    cluster.api("commands", {"command": "stop_run", "at": RUN_END})
    for pulse in range(FIRST, END):
        sources["timing"].send_pulse(
            pulse, charge_uah=charge_of(pulse), veto_bits=int(pulse in VETOED)
        )
        sources["timing"].flush()
        for bank, (first_id, width, *_) in BANKS.items():
            column, row, tofs_ns = events_of(pulse, bank)
            sources[bank].send_events(pulse, first_id + row * width + column, tofs_ns, last=True)
        sources["beam"].send_events(pulse, None, np.full(pulse - 5990, 1000), last=True)
    for source in sources.values():
        source.sign_off()
    instrument.wait_for_run(run, PATIENCE)
    frames = [next(windows) for _ in range(FIRST, END, 6)]
    return SimpleNamespace(cluster=cluster, instrument=instrument, frames=frames)


SPANS = [
    ({"run": 1}, range(RUN_BEGIN, RUN_END)),
    ({"pulses": (6006, 6011)}, range(6006, 6012)),
    ({"since": 6012}, range(6012, END)),
    ({"last": 1}, range(FIRST, END)),
]


@pytest.mark.parametrize(("span", "pulses"), SPANS)
def test_images_have_row_zero_at_the_first_ids(known, span, pulses):
    image = known.instrument.histogram("image", **span)
    assert (image.first_pulse, image.last_pulse, image.complete) == (pulses[0], pulses[-1], True)
    for bank in BANKS:
        np.testing.assert_array_equal(image.bank(bank), expected("image", bank, pulses))


@pytest.mark.parametrize("quantity", AXES)
@pytest.mark.parametrize(("span", "pulses"), SPANS)
def test_each_axis(known, quantity, span, pulses):
    spectrum = known.instrument.histogram(quantity, **span)
    np.testing.assert_allclose(spectrum.edges, edges_of(quantity), rtol=1e-12)
    np.testing.assert_array_equal(spectrum.counts, [expected(quantity, b, pulses) for b in BANKS])


@pytest.mark.parametrize(("span", "pulses"), SPANS)
def test_normalisation_uses_exactly_the_same_good_pulses(known, span, pulses):
    good = [pulse for pulse in pulses if pulse not in VETOED]
    counts = np.array([expected("tof", bank, pulses) for bank in BANKS])
    spectrum = known.instrument.histogram("tof", **span)
    assert (spectrum.exposure.pulses, spectrum.exposure.good_pulses) == (len(pulses), len(good))
    np.testing.assert_allclose(spectrum.normalised(), counts / sum(map(charge_of, good)))
    np.testing.assert_allclose(spectrum.normalised("beam"), counts / sum(p - 5990 for p in good))


def test_every_window_comes_in_order_with_its_own_bins(known):
    assert [frame.first_pulse for frame in known.frames] == list(range(FIRST, END, 6))
    assert [frame.run for frame in known.frames] == [None, 1, 1, 1, None]
    for frame in known.frames:
        pulses = range(frame.first_pulse, frame.last_pulse + 1)
        np.testing.assert_array_equal(
            frame["image"].bank("tall"), expected("image", "tall", pulses)
        )


def test_a_range_in_which_no_window_begins_is_refused(known):
    with pytest.raises(halvard.RefusedError, match="none begins in pulses 6007-6010"):
        known.instrument.histogram("image", pulses=(6007, 6010))


def test_a_range_that_has_not_ended_is_not_complete(known):
    begun = known.instrument.histogram("image", pulses=(RUN_END, END + 5))
    assert (begun.first_pulse, begun.last_pulse, begun.complete) == (RUN_END, END - 1, False)
    assert not known.instrument.histogram("image", pulses=(END + 1, END + 2)).complete


def test_a_sum_has_a_run_only_if_that_holds_all_its_pulses(known):
    inside, across = (known.instrument.histogram("image", pulses=(p, 6017)) for p in (6006, 6000))
    assert (inside.run, across.run, across.first_run, across.last_run) == (1, None, 1, 1)


def test_a_region_holds_the_pixels_whose_centres_it_holds(known):
    row, column = np.indices((3, 7)) + 0.5
    inside = column / 7 + row / 3 < 1
    image = expected("image", "wide", range(RUN_BEGIN, RUN_END))
    assert known.instrument.histogram("triangle", run=1).counts.sum() == image[inside].sum()


def test_a_zoomed_and_reduced_view_sums_the_right_pixels(known):
    view = {"bank": "wide", "x": 1, "y": 1, "width": 5, "columns": 3, "rows": 1}
    cells, header = known.cluster.bins("image", "run:1", **view)
    image = expected("image", "wide", range(RUN_BEGIN, RUN_END))[1:]
    assert list(cells) == [image[:, 1:3].sum(), image[:, 3:5].sum(), image[:, 5].sum()]
    assert (header["tiles"][0]["step_x"], header["tiles"][0]["step_y"]) == (2, 2)


def test_csv_has_the_edges_counts_and_normalised_values(known):
    text = known.cluster.run("histogram", "csv", "known", "q", "--normalise", "charge").stdout
    names, *rows = csv.reader(io.StringIO(text))
    assert names[:3] == ["group", "q from (1/angstrom)", "q to (1/angstrom)"]
    table = np.array(rows, dtype=float).reshape(2, -1, 7)[1]
    pulses = range(RUN_BEGIN, RUN_END)
    counts, edges = expected("q", "tall", pulses), edges_of("q")
    charge = sum(charge_of(pulse) for pulse in pulses if pulse not in VETOED)
    errors = np.sqrt(counts)
    columns = [np.ones(47), edges[:-1], edges[1:], counts, errors, counts / charge, errors / charge]
    np.testing.assert_allclose(table.T, columns, rtol=1e-6)


SCIPP = """
import json, halvard, scipp as sc
known = halvard.connect("known")
d = known.histogram("d_spacing", run=1).to_scipp()
image = known.histogram("image", run=1)
early = known.histogram("d_spacing", pulses=(6006, 6011)).to_scipp()
corner = image.to_scipp("wide")["y", 2]["x", 5]
print(json.dumps({
    "dims": d.dims,
    "edges_nm": d.coords["dspacing"].to(unit="nm").values.tolist(),
    "per_coulomb": (d / d.coords["proton_charge"]).to(unit="counts/C").values.tolist(),
    "rest": (d - early).values.tolist(),
    "rest_coords": sorted((d - early).coords),
    "variances": d.variances.tolist(),
    "corner": [int(corner.coords["detector_number"].value), corner.value],
    "ids": image.to_scipp().coords["detector_number"].values.tolist(),
}))
"""


def test_scipp_gets_units_coordinates_and_variances(known):
    got = json.loads(run_with_scipp(known.cluster, SCIPP))
    pulses = range(RUN_BEGIN, RUN_END)
    counts = np.array([expected("d_spacing", bank, pulses) for bank in BANKS])
    coulomb = sum(charge_of(pulse) for pulse in pulses if pulse not in VETOED) * 3600e-6
    assert got["dims"] == ["group", "dspacing"]
    np.testing.assert_allclose(got["edges_nm"], edges_of("d_spacing") / 10)
    np.testing.assert_allclose(got["per_coulomb"], counts / coulomb)
    np.testing.assert_array_equal(got["variances"], counts)
    rest = [expected("d_spacing", bank, range(6012, RUN_END)) for bank in BANKS]
    np.testing.assert_array_equal(got["rest"], rest)
    assert got["rest_coords"] == ["dspacing", "group"]
    assert got["corner"] == [119, expected("image", "wide", pulses)[2, 5]]
    assert got["ids"] == [*range(100, 121), *range(10, 20)]

"""Unwrapping, periods and several axes, against the documented rule and against known physics."""

import contextlib
import csv
import io
import signal
import tomllib

import h5py
import halvard
import numpy as np
import pytest
from harness.exported_events import as_stamped
from harness.program import PATIENCE, ROOT, wait_for
from harness.reduction import RULE, Reduction, edges_of

FACILITY = """
[[instrument]]
name = "x"
pulse_hz = 60
moderator_distance = 60
wavelength_start = 2.4
wavelength_end = 3.4
period_distance = 56
ub = [[0.2, 0.01, 0], [-0.03, 0.18, 0.05], [0.02, 0, 0.3]]
goniometer = [20, -110, 75]
processes = { workers = 4, nodes = 2 }
bank = [
  { name = "a", width = 40, height = 20, first_id = 0, distance = 2, two_theta = [20, 150], pixel_height = 0.04, difc_file = "TABLE", group_file = "TABLE" },
  { name = "b", width = 20, height = 20, first_id = 800, distance = 6, two_theta = [-5, 5], pixel_height = 0.05, group_file = "TABLE" },
]
monitor = [{ name = "m", flight_path = 47 }]
histogram = [
  { name = "d", axes = [{ quantity = "d_spacing", range = [1, 90], bins = 5000, logarithmic = true }] },
  { name = "focus", axes = [{ quantity = "group", bins = 3 }, { quantity = "d_spacing", range = [1, 6], bins = 500 }] },
  { name = "spin", groups_per_bank = 2, axes = [{ quantity = "period", bins = 2 }, { quantity = "two_theta", range = [0, 160], bins = 16 }, { quantity = "wavelength", range = [2, 5], bins = 60 }] },
  { name = "small", banks = ["b"], axes = [{ quantity = "qz", range = [0, 0.3], bins = 9 }, { quantity = "qy", range = [-0.2, 0.2], bins = 30 }, { quantity = "qx", range = [-0.2, 0.2], bins = 40 }] },
  { name = "hkl", axes = [{ quantity = "h", range = [-3, 3], bins = 30 }, { quantity = "k", range = [-3, 3], bins = 31 }, { quantity = "l", range = [-3, 3], bins = 32 }] },
  { name = "beam", monitor = "m", axes = [{ quantity = "tof", range = [20000, 60000], bins = 400 }, { quantity = "period", bins = 2 }] },
]
"""  # noqa: E501
PIXELS = {"a": (0, 800), "b": (800, 1200), "m": (0, 1)}
PERIOD_NS = 1e9 / 60
SQE = {
    "name": "sqe",
    "axes": [
        {"quantity": "q", "range": [0, 5], "bins": 50},
        {"quantity": "energy_transfer", "range": [-20, 9], "bins": 58},
    ],
}


class Lab:
    def __init__(self, cluster, tables, sources):
        self.cluster, self.tables = cluster, tables
        self.view = halvard.connect("x", cluster.client_file, patience=PATIENCE)
        self.sources = {
            name: sources.enter_context(
                halvard.Source("x", name, cluster.client_file, program=cluster.program)
            )
            for name in ("timing", *PIXELS)
        }
        self.pulses = {}
        self.sent = []

    def play(self, pulse, events, declared=True, vetoed=False, period=0):
        if declared:
            self.pulses[pulse] = vetoed, period
            self.sources["timing"].send_pulse(
                pulse, round(1.7e18) + round(pulse * PERIOD_NS), 1, int(vetoed), period=period
            )
        for name in PIXELS:
            ids, tofs_ns = events.get(name, ([], []))
            self.sources[name].send_events(pulse, None if name == "m" else ids, tofs_ns, last=True)

    def flush(self):
        for source in self.sources.values():
            source.flush(PATIENCE)


@contextlib.contextmanager
def open_lab(start, folder, facility=FACILITY):
    ids = np.arange(1200)
    tables = {
        "difc": 9000.0 + 20 * ids,
        "difa": ids % 3 * 4.0 - 4,
        "tzero": ids % 5 * 7.0 - 9,
        "group": ids % 4,
    }
    np.savetxt(
        folder / "table.csv",
        np.column_stack([ids, *tables.values()]),
        header="id difc difa tzero group",
    )
    with contextlib.ExitStack() as sources:
        yield Lab(start(text=facility.replace("TABLE", str(folder / "table.csv"))), tables, sources)


@pytest.fixture(scope="module")
def stormy(start_shared_cluster, tmp_path_factory):
    """A run in which processes die, pulses are vetoed and skipped, and the description changes."""
    random = np.random.default_rng(4)
    described = tomllib.loads(FACILITY)["instrument"][0]
    with open_lab(start_shared_cluster, tmp_path_factory.mktemp("lab")) as lab:
        for pulse in range(601, 800):
            if pulse == 605:
                lab.flush()
                lab.view.start_run(at=621, seconds=170 / 60)
                lab.view.set_band(
                    2.1, None, pulse_stride=2, pulse_phase=1, period_distance=30, at=700
                )
            if pulse == 700:
                described = described | {
                    "wavelength_start": 2.1,
                    "wavelength_end": np.nan,
                    "pulse_stride": 2,
                    "pulse_phase": 1,
                    "period_distance": 30,
                }
            if pulse == 751:
                lab.flush()
                lab.view.remove_histogram("small", at=pulse)
                changes = {
                    "energy": {"incident_energy": 9},
                    "goniometer": {"goniometer": [90, 0, 0]},
                }
                lab.view.set_description(changes, at=pulse)
                lab.cluster.run(
                    "histogram",
                    "add",
                    "x",
                    "sqe",
                    "--axis",
                    "q:0:5:50",
                    "--axis",
                    "energy_transfer:-20:9:58",
                    "--at",
                    pulse,
                )
                kept = [one for one in described["histogram"] if one["name"] != "small"]
                described = (
                    described
                    | changes["energy"]
                    | changes["goniometer"]
                    | {"histogram": [*kept, SQE]}
                )
            if role := {640: "worker", 661: "ingest", 682: "node", 720: "root"}.get(pulse):
                lab.flush()
                victims = lab.cluster.status(role)
                assert victims
                for victim in victims:
                    lab.cluster.signal(victim, signal.SIGKILL)
            events = {
                name: (random.integers(*ids, 1500), random.integers(0, 16_666_667, 1500))
                for name, ids in PIXELS.items()
            }
            lab.play(pulse, events, pulse % 17 != 5, pulse % 11 == 3, pulse // 4 % 2)
            lab.sent += [
                (described, name, pulse, *its) for name, its in events.items() if 621 <= pulse < 791
            ]
    lab.expected = Reduction(lab.pulses, lab.tables)
    for batch in lab.sent:
        lab.expected.add(*batch)
    lab.record = lab.cluster.audited_run(1)
    return lab


def test_every_bin_follows_the_documented_rule_while_processes_die(stormy):
    assert (stormy.record["last_pulse"], stormy.record["audit"]) == (790, "equal")
    assert len(stormy.expected.counts) == 7
    for name, counts in stormy.expected.counts.items():
        assert counts.sum() > 10_000
        np.testing.assert_array_equal(
            stormy.view.histogram(name, run=1).counts, counts, name, strict=True
        )
    for source, tallies in stormy.expected.tallies.items():
        assert min(tallies.values()) > 0
        assert {name: stormy.record["sources"][source][name] for name in tallies} == tallies
    stormy.cluster.run("recount", "x", "--run", 1)


def test_maps_and_csv_files_keep_each_axis_apart(stormy):
    spin = stormy.expected.counts["spin"]
    cells, _ = stormy.cluster.bins("spin", "run:1", map="true", layer=1, bank="a", y=2, height=5)
    assert cells.tolist() == spin[:2, 1, 2:7].sum(axis=0).ravel().tolist()

    def table(*options):
        text = stormy.cluster.run("histogram", "csv", "x", "spin", "--run", 1, *options).stdout
        return list(csv.DictReader(io.StringIO(text)))

    rows = table()
    assert [int(row["counts"]) for row in rows] == spin.ravel().tolist()
    row = rows[np.ravel_multi_index((3, 1, 2, 20), spin.shape)]
    assert list(row.items())[:6] == [
        ("group", "3"),
        ("period from", "1"),
        ("period to", "2"),
        ("two_theta from (deg)", "20"),
        ("two_theta to (deg)", "30"),
        ("wavelength from (angstrom)", "3"),
    ]
    assert [int(row["counts"]) for row in table("--map")] == spin.sum(axis=(0, 1)).ravel().tolist()
    layer = [int(row["counts"]) for row in table("--map", "--layer", 1)]
    assert layer == spin[:, 1].sum(axis=0).ravel().tolist()

    # Half the pulses go out of use at pulse 700, so only those before have one rate.
    with pytest.raises(halvard.HalvardError, match="the band or a detector's distance changed"):
        stormy.view.histogram("focus", run=1).normalised()
    focus, by_period, beam = (
        stormy.view.histogram(name, pulses=(621, 699)) for name in ("focus", "spin", "beam")
    )
    good = [its[1] for pulse, its in stormy.pulses.items() if 621 <= pulse < 700 and not its[0]]
    assert np.allclose(focus.normalised(), focus.counts / len(good))
    assert np.allclose(by_period.normalised(), by_period.counts / np.bincount(good)[:, None, None])
    # Too much doubt leaves the second period no divisor. The export has both periods' counts.
    assert beam.slices.monitor_doubt[0] < 0.1 < beam.slices.monitor_doubt[1]
    expected = Reduction(stormy.pulses, stormy.tables)
    for batch in stormy.sent:
        if batch[2] < 700:
            expected.add(*batch)
    first = expected.counts["beam"][:, 0].sum()
    np.testing.assert_array_equal(beam.slices.monitors["m"], [first, np.nan])


def test_an_export_keeps_apart_the_events_that_a_bad_pulse_made(stormy, tmp_path):
    stormy.cluster.run("export", "x", "--run", 1, "--output", tmp_path / "run.nxs")
    with h5py.File(tmp_path / "run.nxs") as root:
        entry = root["entry"]
        for name, counts in stormy.expected.counts.items():
            assert entry[f"{name}_histogram/counts"][()].tolist() == counts.tolist()
        monitor = entry["slice_exposures/beam_histogram/m/counts"][()]
        assert monitor.tolist() == stormy.expected.counts["beam"].sum(0).tolist()
        assert list(entry["spin_histogram"].attrs["axes"]) == [
            "group",
            "period",
            "two_theta",
            "wavelength",
        ]
        assert (
            entry["instrument/a/tzero"][()].ravel().tolist()
            == stormy.tables["tzero"][:800].tolist()
        )
        for bank in "ab":
            assert len(entry[f"{bank}_events/event_id"]) == stormy.record["sources"][bank]["counts"]
        ids = entry["DASlogs/pulse_id/value"][()].astype(int)
        assert entry["DASlogs/period_log/value"][()].tolist() == (ids // 4 % 2 + 1).tolist()
        stamps, times = as_stamped(entry, entry["m"])
        flights = []
        for stretch in entry["description_history"].values():
            its = (stamps >= stretch["first_pulse"][()]) & (stamps < stretch["end_pulse"][()])
            start, stride, phase = (
                stretch[key][()] for key in ("wavelength_start", "pulse_stride", "pulse_phase")
            )
            end = stretch["wavelength_end"][()] if "wavelength_end" in stretch else np.nan
            flights.append(
                RULE["unwrap"](stamps[its], times[its], 47, 60, start, end, stride, phase)[1]
            )
    edges = edges_of({"quantity": "tof", "range": [20000, 60000], "bins": 400})
    assert (
        np.histogram(np.concatenate(flights) / 1000, edges)[0].tolist()
        == stormy.expected.counts["beam"].sum(axis=1).tolist()
    )


def test_a_neutron_has_the_veto_of_its_own_pulse_and_the_period_at_the_flipper(
    start_cluster, tmp_path
):
    """The flipper turns every 4 pulses, and one state scatters ten times as much."""
    speeds = 3956.034 / np.linspace(2.41, 3.39, 50)
    arrivals = {pulse: [] for pulse in range(600, 720)}
    truth = np.zeros(2, int)
    for pulse in range(600, 696):
        for speed in speeds:
            period = int(pulse + 56 / speed * 60) // 4 % 2
            late, tof_ns = divmod(62.0357 / speed * 1e9, PERIOD_NS)
            count = 1000 if pulse == 650 else (10, 1)[period]
            arrivals[pulse + int(late)] += [int(tof_ns)] * count
            truth[period] += 0 if pulse == 650 else count
    with open_lab(start_cluster, tmp_path) as lab:
        run = lab.view.start_run(seconds=108 / 60)
        for pulse, tofs_ns in arrivals.items():
            if pulse == 660:
                lab.flush()
                lab.view.set_histogram(
                    "states", axes=[halvard.Axis("period", 0, 2, 2)], backfill=True
                )
            lab.play(
                pulse,
                {"a": ([0] * len(tofs_ns), tofs_ns)},
                vetoed=pulse == 650,
                period=pulse // 4 % 2,
            )
        assert lab.view.wait_for_run(run, PATIENCE).sources["a"].vetoed == 50_000
        assert lab.view.histogram("states", run=run).counts.tolist() == truth.tolist()
        assert truth[0] / truth[1] == pytest.approx(10, rel=0.03)

        # Each flew for over two periods, so pulse 648 made the first and pulse 650 the second.
        for stamp in (650, 652):
            lab.sources["a"].send_events(stamp, [0], [10_000_000], late=True)

        def late_counts():
            late = lab.view.histogram("states", run=run, part="late")
            return late.exposure.events == 2 and late.counts.tolist()

        assert wait_for(late_counts, "both late events") == [1, 0]
    lab.cluster.run("recount", "x", "--run", run)


@pytest.mark.parametrize(
    ("name", "histogram", "peaks", "width"),
    [
        ("diffractometer", "d_spacing", [1.246, 1.358, 1.637, 1.920, 3.135], 0.02),
        ("spectrometer", "transfer", [0, 10], 1.2),
    ],
)
def test_the_generators_wrapped_events_fall_in_the_samples_peaks(
    start_cluster, name, histogram, peaks, width
):
    cluster = start_cluster(text=(ROOT / f"examples/{name}.toml").read_text())
    cluster.check_run(1, cluster.generate(1))
    found = halvard.connect(name, cluster.client_file).histogram(histogram, run=1)
    shares = [
        found.counts[0, abs(found.centres - peak) < width].sum() / found.counts.sum()
        for peak in peaks
    ]
    assert sum(shares) > 0.3
    assert found.exposure.undeclared == 0


def test_python_loads_the_same_calibration_and_groups_as_a_table(start_cluster, tmp_path):
    random = np.random.default_rng(5)
    events = {"a": (random.integers(0, 800, 3000), random.integers(0, 16_666_667, 3000))}
    with open_lab(start_cluster, tmp_path) as lab:
        ids, tables = np.arange(800)[::-1], lab.tables
        difc, difa, tzero, group = (
            tables[name][ids] for name in ("difc", "difa", "tzero", "group")
        )
        lab.view.load_calibration(ids, difc, at=618)
        lab.view.load_calibration(ids, difc, difa=difa, tzero=tzero, at=624)
        lab.view.load_grouping(ids, np.where(group > 0, 4 - group, -1), at=624)
        for pulse in range(600, 636):
            lab.play(pulse, events)

        def window(first):
            def complete():
                found = lab.view.histogram("focus", pulses=(first, first + 5))
                return found.complete and found.exposure.pulses == 6 and found.counts.tolist()

            return wait_for(complete, f"the window of pulse {first}")

        assert window(624)[::-1] == window(612) != window(618)

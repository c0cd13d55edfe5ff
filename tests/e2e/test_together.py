"""Bands, motors, slices, holds, queues, late events and files at once, while processes fail.

The physics is worked out here from the manual's words, and not by its printed rule.
"""

import contextlib
import signal
import tomllib

import h5py
import halvard
import numpy as np
import pytest
from harness.program import PATIENCE, wait_for

FACILITY = """
[[instrument]]
name = "x"
pulse_hz = 60
moderator_distance = 40
wavelength_start = 2.4
period_distance = 33
ub = [[0.2, 0.01, 0], [0, 0.25, 0.03], [0.02, 0, 0.3]]
processes = { workers = 4, nodes = 2 }
bank = [
  { name = "a", width = 4, height = 3, first_id = 0, first_pixel = [0.3, -0.2, 3], column_step = [0.21, 0, 0], row_step = [0, 0.17, 0] },
  { name = "b", width = 4, height = 3, first_id = 12, first_pixel = [-2, -0.3, -1], column_step = [0, 0, 0.6], row_step = [0, 0.4, 0] },
]
monitor = [{ name = "m", flight_path = 36 }]
sensor = [
  { name = "t", unit = "K" },
  { name = "omega", unit = "deg", drives = "omega", offset = 3 },
  { name = "chi", unit = "rad", drives = "chi" },
  { name = "phi", unit = "deg", drives = "phi" },
  { name = "shift", unit = "mm", drives = "shift", banks = ["a"] },
  { name = "lift", unit = "deg", drives = "lift", banks = ["a"] },
  { name = "turn", unit = "deg", drives = "turn", banks = ["a"] },
  { name = "band", unit = "angstrom", drives = "wavelength_start" },
  { name = "ei", unit = "meV" },
]
histogram = [
  { name = "hkl", axes = [{ quantity = "h", range = [-2, 2], bins = 9 }, { quantity = "k", range = [-2, 2], bins = 9 }, { quantity = "l", range = [-2, 2], bins = 9 }] },
  { name = "angle", banks = ["a"], axes = [{ quantity = "two_theta", range = [0, 90], bins = 90 }, { quantity = "q_lab_y", range = [-2, 2], bins = 99 }] },
  { name = "spin", axes = [{ quantity = "period", bins = 2 }, { quantity = "wavelength", range = [1, 6], bins = 50 }] },
  { name = "heat", banks = ["b"], axes = [{ sensor = "t", range = [0, 12], bins = 6 }, { quantity = "run_time", range = [0, 8], bins = 16 }, { quantity = "q", range = [0, 5], bins = 20 }] },
  { name = "beam", monitor = "m", axes = [{ quantity = "wavelength", range = [1, 8], bins = 14 }, { quantity = "period", bins = 2 }] },
]
"""  # noqa: E501
DIRECT = {
    'unit = "meV"': 'unit = "meV", drives = "incident_energy"',
    "period_distance": "incident_energy = 12\npulse_stride = 2\npulse_phase = 1\nperiod_distance",
    '"wavelength", range = [1, 6], bins = 50': '"energy_transfer", range = [-20, 20], bins = 99',
}
TRAVEL = {
    "omega": (-400, 400),
    "chi": (-3, 3),
    "phi": (0, 360),
    "shift": (-500, 2000),
    "lift": (-20, 30),
    "turn": (-40, 40),
    "band": (2, 3),
    "ei": (8, 16),
}
PERIOD_S, H_OVER_M, MEV = 1 / 60, 3956.034006, 81.80421
FIRST, START = 600, 615


def turned(axis, degrees):
    cross = np.cross(np.eye(3), np.eye(3)["xyz".index(axis)])
    angle = np.radians(degrees)
    return np.eye(3) + np.sin(angle) * cross + (1 - np.cos(angle)) * cross @ cross


class Night:
    """What was sent, and what it must come to."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.view = halvard.connect("x", cluster.client_file, patience=PATIENCE)
        (self.keys,) = tomllib.loads(cluster.config.read_text())["instrument"]
        self.specs = {spec["name"]: spec for spec in self.keys["histogram"]}
        self.charge, self.bits, self.period = np.zeros((3, 9000))
        self.values, self.sent, self.late, self.frames = {}, [], [], []

    def places(self, source, pulse, ids):
        """How far neutrons fly along the beam, and where they go from there."""
        at, l1, place = self.values[pulse], 36, np.zeros((len(ids), 3))
        for bank in self.keys["bank"]:
            if bank["name"] == source:
                row, column = np.divmod(ids - bank["first_id"], 4)
                steps = np.outer(column, bank["column_step"]) + np.outer(row, bank["row_step"])
                l1, place = 40, steps + bank["first_pixel"]
        if source == "a":
            place[:, 2] += at["shift"] / 1000
            place = place @ (turned("y", at["turn"]) @ turned("x", -at["lift"])).T
        return l1, place

    def most_lag(self, pulse):
        """How many pulses ago the slowest neutron at the furthest pixel was made."""
        l1, place = self.places("a", pulse, np.arange(12))
        _, others = self.places("b", pulse, np.arange(12, 24))
        path = l1 + np.linalg.norm([*place, *others], axis=1).max()
        periods = self.values[pulse]["band"] * path / H_OVER_M / PERIOD_S
        return int(periods) + self.keys.get("pulse_stride", 1)

    @np.errstate(all="ignore")
    def quantities(self, source, pulse, ids, tofs_ns):
        at, (l1, place) = self.values[pulse], self.places(source, pulse, ids)
        l2 = np.linalg.norm(place, axis=1)
        stride = self.keys.get("pulse_stride", 1)
        made = np.full(len(ids), pulse - (pulse - 1) % stride)
        for _ in range(9):
            flight = tofs_ns / 1e9 + (pulse - made) * PERIOD_S
            made = made - stride * (H_OVER_M * flight / (l1 + l2) < at["band"])
        before = after = wavelength = H_OVER_M * flight / (l1 + l2)
        if "incident_energy" in self.keys and source != "m":
            before = np.full(len(ids), np.sqrt(MEV / at["ei"]))
            after = (H_OVER_M * flight - before * l1) / l2
            after[after <= 0] = np.nan
        q = 2 * np.pi * (np.outer(1 / before, [0, 0, 1]) - place / (l2 * after)[:, None])
        crystal = turned("y", at["omega"] + 3) @ turned("z", np.degrees(at["chi"]))
        crystal = 2 * np.pi * crystal @ turned("y", at["phi"]) @ self.keys["ub"]
        return made, {
            **dict(zip("hkl", np.linalg.inv(crystal) @ q.T, strict=True)),
            "two_theta": np.degrees(np.arccos(place[:, 2] / l2)),
            "q_lab_y": q[:, 1],
            "q": np.linalg.norm(q, axis=1),
            "wavelength": wavelength,
            "energy_transfer": MEV / before**2 - MEV / after**2,
            "period": self.period[made + (before * 33 / H_OVER_M / PERIOD_S).astype(int)],
        }

    def good(self, veto_mask=3):
        good = (self.bits.astype(int) & veto_mask == 0) & (self.charge > 0)
        for run in self.runs:
            for held in run["paused_pulses"] + run["gated_pulses"]:
                good[held["first_pulse"] : held["last_pulse"] + 1] = False
        return good

    def expected(self, name, run, batches, good, left_out=(), beam_from=0):
        """The counts, and for each slice its charge, the same by lag, and whether lags held."""
        spec, first = self.specs[name], run["first_pulse"]
        pulses = set(range(first, run["last_pulse"] + 1)) - set(left_out)

        def binned(pulse, values, weights):
            values = {"sensor": self.values[pulse]["t"], "run_time": (pulse - first) / 60} | values
            axes = [one for one in spec["axes"] if one.get("quantity", "sensor") in values]
            if not axes:
                return weights.sum()
            rows = [values[one.get("quantity", "sensor")] + 0 * weights for one in axes]
            ranges = [one.get("range", (0, 2)) for one in axes]
            return np.histogramdd(rows, [one["bins"] for one in axes], ranges, weights=weights)[0]

        counts = np.zeros([one["bins"] for one in spec["axes"]])
        for source, pulse, ids, tofs_ns in batches:
            if pulse in pulses and source in spec.get("monitor", spec.get("banks", "ab")):
                made, values = self.quantities(source, pulse, ids, tofs_ns)
                counts += binned(pulse, values, 1.0 * good[made])
        charges = self.charge * good
        most = {pulse: self.most_lag(pulse) for pulse in pulses}

        def total(beam, lag=0, back=0):
            parts = []
            for pulse in pulses:
                passed, made = (pulse - min(ago, most[pulse]) for ago in (back, lag))
                parts.append(binned(pulse, {"period": self.period[passed]}, beam[[made]]))
            return np.sum(parts, axis=0)

        # A spectrometer's sample may take up any of a flight.
        stride, ids = self.keys.get("pulse_stride", 1), np.arange(len(charges))
        lags = 1 + max(most.values(), default=1)
        backs = range(lags if "incident_energy" in self.keys else 2)
        beam = np.where(ids < beam_from, good * 2.0**-24, charges)
        in_use = stride * beam * ((ids - 1) % stride == 0)
        made = [total(in_use, lag, back) for back in backs for lag in range(back, lags)]
        # Slices of a sensor are short here, so one that spans a move has a pulse near it.
        moving = np.isin(
            ids, self.moving(replayed=beam_from > 0, reach=36 if name == "heat" else 6)
        )
        moved = binned(first, {"period": 0}, np.zeros(1))
        for pulse in range(first, run["last_pulse"] + 1):
            moved = moved + binned(pulse, {"period": np.arange(2)}, np.full(2, 1.0 * moving[pulse]))
        return counts, total(charges), np.array(made), moved == 0

    def moving(self, replayed, reach):
        """The pulses in which the band or the shift lagged, and some after those."""
        lagged = [
            pulse
            for frame in self.frames
            if {"band", "shift"} & set(frame.lagging)
            for pulse in range(frame.first_pulse, frame.last_pulse + 1 + reach)
        ]
        # A fast replay may end before its description has followed the motors.
        return [*self.values] if replayed else lagged

    def lagging(self, name):
        needs = {"hkl": set(TRAVEL), "heat": {"band", "ei"}, "beam": {"band"}}
        needs["spin"] = {"band", "ei", "shift"}
        needs["angle"] = needs["spin"] | {"lift", "turn"}
        return [
            pulse
            for frame in self.frames
            if needs[name] & set(frame.lagging)
            for pulse in range(frame.first_pulse, frame.last_pulse + 1)
        ]

    def reduce(self, view, name, run, **options):
        axes = self.view.histogram(name, run=1).axes
        chosen = {key: self.specs[name].get(key) for key in ("banks", "monitor")}
        return view.reduce(f"{name}_again", run=run, axes=axes, replace=True, **chosen, **options)

    def play(self, sources, random, pulse, calm=False):
        """While it is `calm` no motor moves, and the beam repeats itself every 15 pulses."""
        readings = {
            name: random.uniform(*travel)
            for name, travel in TRAVEL.items()
            if pulse == FIRST or random.random() < 0.003
        }
        if pulse == FIRST or random.random() < 0.04:
            readings["t"] = random.choice([*random.uniform(0, 12, 8).tolist(), None])
            if random.random() < 0.1:
                readings["t"] = "overheated"
        if calm:
            readings = {"t": 5.0}
        for name, value in readings.items():
            sources["sample"].send_reading(name, value, pulse)
        sources["sample"].close_through(pulse)
        numbers = {key: one if isinstance(one, float) else np.nan for key, one in readings.items()}
        self.values[pulse] = self.values.get(pulse - 1, {}) | numbers
        charge, bits = random.uniform(0.5, 2), int(random.choice(3, p=[0.9, 0.05, 0.05]))
        if calm:
            charge, bits = 1 + pulse % 5 / 4, int(pulse % 15 == 0)
        period = int(pulse % 7 < 3)
        self.charge[pulse], self.bits[pulse], self.period[pulse] = charge, bits, period
        time_ns = round(1.7e18) + pulse * 16_666_667
        sources["timing"].send_pulse(pulse, time_ns, charge, bits, period=period)
        for name in "abm":
            self.sent.append(self.send(sources, random, name, pulse, last=True))
        if pulse > START and random.random() < 0.1:
            name, old = str(random.choice([*"abm"])), int(random.integers(START, pulse))
            self.late.append(self.send(sources, random, name, old, late=True))

    def keep_up(self, sources, windows, pulse):
        if pulse % 6 == 5:
            for source in sources.values():
                source.flush(PATIENCE)
            while not self.frames or self.frames[-1].last_pulse < pulse - 12:
                self.frames.append(next(windows))

    def end_calmly(self, sources, windows, begin):
        """Adds run 4, which has a rate wherever the others' windows lagged. Returns its end."""
        end = None
        for pulse in range(begin, 6000):
            self.play(sources, np.random.default_rng(pulse), pulse, calm=True)
            self.keep_up(sources, windows, pulse)
            if pulse == end:
                return end
            if not end and self.frames[-1].first_pulse >= begin and not self.frames[-1].lagging:
                self.view.start_run(at=pulse + 1, seconds=1)
                end = pulse + 66
        raise AssertionError("the geometry never caught up")

    def send(self, sources, random, name, pulse, **flags):
        count = random.integers(1, 60)
        ids = random.integers(0, 12, count) + 12 * (name == "b")
        tofs_ns = random.integers(0, 16_666_666, count)
        sources[name].send_events(pulse, None if name == "m" else ids, tofs_ns, **flags)
        return name, pulse, ids, tofs_ns


@pytest.fixture(scope="module", params=[{}, DIRECT], ids=["elastic", "direct"])
def night(request, start_shared_cluster, tmp_path_factory):
    export = f'export = "{tmp_path_factory.mktemp("files")}/{{run}}.nxs"'
    cluster = start_shared_cluster(text=FACILITY + export, edit=request.param)
    night, random = Night(cluster), np.random.default_rng(1)
    night.edit = request.param
    view = night.view
    windows = view.windows(timeout=PATIENCE)
    with contextlib.ExitStack() as stack:
        options = {"program": cluster.program, "follow_timing": False}
        sources = {
            name: stack.enter_context(halvard.Source("x", name, cluster.client_file, **options))
            for name in ("timing", "a", "b", "m", "sample")
        }
        view.start_run(at=START, seconds=2.5)
        view.pause(at=START + 40)
        view.resume(at=START + 57)
        view.start_run(queue=True, charge_uah=150, gates={"t": (1, 10)})
        view.start_run(queue=True, seconds=2)
        faults = {700: "worker", 760: "root", 840: "ingest", 900: "exporter", 960: "gateway"}
        for pulse in range(FIRST, 3000):
            night.play(sources, random, pulse)
            night.keep_up(sources, windows, pulse)
            if pulse == 660:
                stack.enter_context(cluster.paused(cluster.process("root", state="leader")))
            if role := faults.get(pulse):
                victims = cluster.status(role)
                assert victims
                for victim in victims:
                    cluster.signal(victim, signal.SIGKILL)
            if pulse % 30 == 29 and pulse > max(faults) and view.run(3).state == "finished":
                break
        pulse = night.end_calmly(sources, windows, pulse + 1)
    night.runs = [cluster.audited_run(run) for run in (1, 2, 3)]
    assert [run["audit"] for run in night.runs] == ["equal"] * 3
    while night.frames[-1].last_pulse < pulse:
        night.frames.append(next(windows))
    late = sum(len(ids) for _, old, ids, _ in night.late if old <= night.runs[-1]["last_pulse"])
    wait_for(
        lambda: sum(run["late"]["events"] for run in cluster.api("runs", before=4)["runs"]) == late,
        "the late events to be counted",
    )
    return night


def doubt_of(charge, made):
    return np.minimum(abs(made - charge).max(axis=0) / np.maximum(charge, 1e-9), 1)


def check_doubt(stated, doubt, fixed):
    """A move widens it. tests/instrument/unrest_test.cpp checks that it then is a bound."""
    np.testing.assert_allclose(np.where(fixed, stated, np.minimum(stated, doubt)), doubt, atol=1e-6)


def check(found, counts, charge, made, fixed):
    np.testing.assert_array_equal(found.counts, counts, found.name)
    if np.sum(charge) > 0:
        axes = [one.quantity in ("period", "run_time", "sensor") for one in found.axes]
        charge = np.reshape(charge, np.where(axes, counts.shape, 1))
        stated = found.slices.beam_doubt if any(axes) else found.exposure.beam_doubt
        check_doubt(stated, doubt_of(charge.reshape(made.shape[1:]), made), fixed)
        known = (charge > 0) & (np.reshape(stated, charge.shape) <= 0.1)
        if not known.any():
            with pytest.raises(halvard.HalvardError, match="normalise"):
                found.normalised()
            return False
        rates = counts / np.where(known, charge, np.nan)
        np.testing.assert_allclose(found.normalised(), rates, 1e-9, err_msg=found.name)
    return True


def test_live_histograms_have_every_window_whose_motors_were_in_step(night):
    for name in night.specs:
        total = rates = exact = 0
        for run in *night.runs, night.cluster.audited_run(4):
            found = night.view.histogram(name, run=run["id"])
            expected = night.expected(name, run, night.sent, night.good(), night.lagging(name))
            has_rate = check(found, *expected)
            rates += has_rate and found.counts.any()
            total += found.counts.sum() * (run in night.runs)
            exact += np.sum(expected[3] & (expected[1] > 0))
            if name == "hkl" and expected[1] > 0 and has_rate:
                monitor, *_ = night.expected(
                    "beam", run, night.sent, night.good(), night.lagging(name)
                )
                doubt = expected[2].max() / expected[2].min() - 1
                check_doubt(found.exposure.monitor_doubt, doubt, expected[3])
                if found.exposure.monitor_doubt <= 0.1:
                    np.testing.assert_allclose(found.normalised("m"), found.counts / monitor.sum())
                else:
                    with pytest.raises(halvard.HalvardError, match="doubt"):
                        found.normalised("m")
        assert total > 100
        assert exact or name != "heat"
        # Periods are too short for a rate.
        assert rates or name in ("spin", "beam")


def test_a_file_has_the_charge_of_every_slice_though_its_doubt_leaves_it_no_rate(night):
    for run in night.runs:
        with h5py.File(night.view.wait_for_file(run["id"], timeout=PATIENCE)) as root:
            for name, source in {"spin": "a", "heat": "b", "beam": "m"}.items():
                _, charge, made, fixed = night.expected(
                    name, run, [], night.good(), night.lagging(name)
                )
                found = root[f"entry/slice_exposures/{name}_histogram/{source}"]
                np.testing.assert_allclose(found["proton_charge"][()], charge, 1e-9)
                check_doubt(found["beam_doubt"][()], doubt_of(charge, made), fixed)


def test_reductions_have_every_pulse_and_the_late_events(night):
    for run in night.runs:
        for name in night.specs:
            found = night.reduce(night.view, name, run["id"])
            check(found, *night.expected(name, run, night.sent, night.good()))
            late = night.view.histogram(found.name, run=run["id"], part="late")
            expected, *_ = night.expected(name, run, night.late, night.good())
            np.testing.assert_array_equal(late.counts, expected, name)
        night.cluster.run("recount", "x", "--run", run["id"])


def test_a_histogram_that_lacks_the_late_events_gives_no_late_part(night, tmp_path):
    with pytest.raises(halvard.RefusedError, match="lacks the run's late events"):
        night.view.histogram("hkl", run=1, part="all")
    night.cluster.run("export", "x", "--run", 1, "--output", tmp_path / "run.nxs")
    with h5py.File(tmp_path / "run.nxs") as root:
        assert set(root["entry/late_part"]) == {"event_tallies", "sources"}


def test_filters_go_by_the_pulse_that_made_each_event(night):
    run, good = night.runs[1], night.good(veto_mask=1)
    first = run["first_pulse"]
    good[:first] = night.good()[:first]
    for pulse in night.values:
        good[pulse] &= 2 <= night.values[max(pulse, first)]["t"] < 9
    for name in night.specs:
        found = night.reduce(night.view, name, 2, veto_mask=1, where={"t": (2, 9)})
        check(found, *night.expected(name, run, night.sent, good))
    night.cluster.run("recount", "x", "--run", 2)


def test_records_and_files_have_the_good_pulses_charge_and_means(night):
    for run in night.runs:
        pulses = [p for p in range(run["first_pulse"], run["last_pulse"] + 1) if night.good()[p]]
        heat = np.array([night.values[pulse]["t"] for pulse in pulses])
        assert run["exposure"]["charge_uah"] == pytest.approx(night.charge[pulses].sum())
        assert run["sensors"]["t"]["mean"] == pytest.approx(np.nanmean(heat))
        assert run["sensors"]["t"]["min"] == np.nanmin(heat)
        assert run["sensors"]["t"]["unknown_pulses"] == np.isnan(heat).sum()
        for gate in run["gates"].values():
            assert gate["unguarded_pulses"] == (~((heat >= 1) & (heat <= 10))).sum()
        with h5py.File(night.view.wait_for_file(run["id"], timeout=PATIENCE)) as root:
            entry = root["entry"]
            assert entry["proton_charge"][()] == pytest.approx(run["exposure"]["charge_uah"])
            assert entry["DASlogs/t/average_value"][()] == pytest.approx(np.nanmean(heat))
            held = sum(len(entry[f"{bank}_events/event_id"]) for bank in "ab")
            assert held == run["exposure"]["counts"]


@pytest.mark.parametrize("number", [1, 2, 3])
def test_a_replay_of_a_file_reduces_to_the_same_counts(night, start_cluster, number):
    again = start_cluster(text=FACILITY, edit=night.edit)
    path = night.view.wait_for_file(number, timeout=PATIENCE)
    again.run("replay", path, "--instrument", "x", "--run", "--all-periods", "--fast")
    again.audited_run(1)
    view = halvard.connect("x", again.client_file)
    for name in night.specs:
        run = night.runs[number - 1]
        # A file has no charges from before its run.
        expected = night.expected(name, run, night.sent, night.good(), beam_from=run["first_pulse"])
        check(night.reduce(view, name, 1), *expected)

"""Finished runs are reduced again, and compared bin by bin with numpy and with the recount."""

import contextlib
import csv
import json
import signal

import h5py
import halvard
import numpy as np
import pytest
from halvard import Axis
from harness import wait_for
from harness.program import PATIENCE, PROGRAM

FACILITY = """
[[instrument]]
name = "x"
pulse_hz = 60
moderator_distance = 18
processes = { workers = 2, nodes = 1, mergers = 0 }
bank = [{ name = "a", width = 8, height = 8, first_id = 1, distance = 2 }]
monitor = [{ name = "m", flight_path = 7 }]
sensor = [{ name = "field", unit = "T" }]
histogram = [{ name = "image" }]
"""
TOF = Axis("tof", 0, 16_000, 16)
BEGIN, END = 600, 700


class Recorded:
    """Run 1 has 100 pulses of 1 uAh, and pixel 1 is masked. Every tenth pulse has veto bit 1, which
    is in force, and those from its 40th to its 69th have bit 2 and a field of 10 in place of 5."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.x = x = halvard.connect("x", cluster.client_file, patience=PATIENCE)
        x.set_mask([1])
        x.set_veto_mask(1)
        x.start_run(at=BEGIN)
        cluster.run("run", "stop", "x", "--at", END, "--no-wait")
        random = np.random.default_rng(5)
        events = []
        with contextlib.ExitStack() as stack:
            timing, bank, monitor, sample = (
                stack.enter_context(self.source(name)) for name in ("timing", "a", "m", "sample")
            )
            for pulse in range(BEGIN - 12, END):
                raised = 40 <= pulse - BEGIN < 70
                timing.send_pulse(pulse, None, 1, veto_bits=(pulse % 10 == 9) + 2 * raised)
                if pulse - BEGIN in (-12, 40, 70):
                    sample.send_reading("field", 10 if raised else 5, pulse=pulse)
                # Large batches go as pieces, and small ones inline.
                size = 20_000 if pulse % 3 else 50
                ids, tofs = random.integers(1, 65, size), random.integers(0, 16_000_000, size)
                bank.send_events(pulse, ids, tofs, last=True)
                monitor.send_events(pulse, None, [9_000_000] * 3, last=True)
                events += [(np.full(size, pulse), ids, tofs)] if pulse >= BEGIN else []
            sample.close_through(END - 1)
        self.pulses, self.ids, self.tofs = np.concatenate(events, axis=1)
        cluster.audited_run(1)

    def source(self, name):
        file = self.cluster.client_file
        return halvard.Source("x", name, file, program=PROGRAM, follow_timing=False)

    def spectrum(self, chosen):
        return np.bincount(self.tofs[chosen] // 1_000_000, minlength=16).tolist()

    def as_recorded(self):
        return (self.ids != 1) & (self.pulses % 10 != 9)

    def recounted(self):
        return json.loads(self.cluster.run("recount", "x", "--run", 1, "--json").stdout)[
            "reductions"
        ]


@pytest.fixture(scope="module")
def recorded(start_shared_cluster):
    return Recorded(start_shared_cluster(text=FACILITY))


def test_a_mask_and_vetoes_stand_in_for_the_runs_own_and_leave_its_totals(recorded):
    x, before = recorded.x, recorded.x.histogram("image", run=1)
    parts = []
    plain = x.reduce("plain", TOF, run=1, progress=parts.append)
    assert plain.counts[0].tolist() == recorded.spectrum(recorded.as_recorded())
    assert (plain.exposure, parts[-1]) == (before.exposure, 1)

    other = x.reduce("other", run=1, mask=[range(2, 10)], veto_mask=2)
    chosen = ~np.isin(recorded.ids, range(2, 10)) & ~np.isin(recorded.pulses - BEGIN, range(40, 70))
    assert other.counts.tolist() == np.bincount(recorded.ids[chosen] - 1).tolist()
    assert (other.exposure.charge_uah, other.exposure.monitors) == (70, {"m": 210})
    assert not other.partly_masked.any()
    assert b'"masked":[[2,9]]' in recorded.cluster.fetch(
        "histograms/other", sum="run:1", mask="true"
    )

    assert x.histogram("image", run=1).counts.tolist() == before.counts.tolist()
    assert (x.state()["mask"], x.state()["veto_mask"]) == ([[1, 1]], 1)
    assert {"plain", "other"} <= set(recorded.recounted())


def test_a_filter_gives_each_pulse_and_its_charge_to_one_side(recorded):
    raised = np.isin(recorded.pulses - BEGIN, range(40, 70))
    early = recorded.pulses - BEGIN < 45
    for name, options, chosen, pulses, charge in (
        ("low", {"where": {"field": (5, 10)}}, ~raised, 70, 63),
        ("high", {"where": {"field": (10, None)}}, raised, 30, 27),
        ("early", {"seconds": (None, 0.75)}, early, 45, 41),
        ("both", {"seconds": (0.75, 9), "where": {"field": (10, 15)}}, raised & ~early, 25, 22),
    ):
        found = recorded.x.reduce(name, TOF, run=1, **options)
        assert found.counts[0].tolist() == recorded.spectrum(chosen & recorded.as_recorded())
        exposure = found.exposure
        assert (exposure.pulses, exposure.charge_uah) == (pulses, charge)
        assert (exposure.seconds, exposure.monitors["m"]) == (pulses / 60, 3 * charge)
    assert {"low", "high", "early", "both"} <= set(recorded.recounted())


def test_an_export_has_the_runs_reductions_with_their_own_charge(recorded, tmp_path):
    x = recorded.x
    filtered = x.reduce("filtered", TOF, run=1, where={"field": (10, None)})
    sliced = x.reduce("sliced", halvard.Axis("sensor", 5, 15, 2, sensor="field"), run=1)
    recorded.cluster.run("export", "x", "--run", 1, "--output", tmp_path / "run.nxs")
    with h5py.File(tmp_path / "run.nxs") as root:
        own = root["entry/reductions/filtered"]
        assert own["filtered_histogram/counts"][()].tolist() == filtered.counts[0].tolist()
        assert own["filtered_histogram/proton_charge"][()] == 27
        assert own["sources/m/saved"][()] - own["sources/m/vetoed"][()] == 3 * 27
        assert b"field" in own["options"][()]
        own = root["entry/reductions/sliced"]
        assert own["sliced_histogram/counts"][()].tolist() == sliced.counts[0].tolist()
        assert own["slice_exposures/sliced_histogram/a/proton_charge"][()].tolist() == [63, 27]


def test_a_repeated_order_does_not_bring_back_a_removed_reduction(recorded):
    order = {"id": 4711, "name": "once"}
    first = recorded.cluster.api("reductions/1", order)
    recorded.x.remove_reduction("once", run=1)
    assert recorded.cluster.api("reductions/1", order) == first
    assert "once" not in [one["name"] for one in recorded.cluster.api("runs/1")["reductions"]]


def test_a_misspelt_histogram_of_a_run_is_told_the_right_name(recorded):
    with pytest.raises(halvard.HalvardError, match="no histogram 'imgae'; did you mean 'image'"):
        recorded.x.histogram("imgae", run=1)


def test_under_a_trial_band_an_event_is_filtered_by_the_pulse_that_made_it(recorded):
    # At 20 m every neutron of this band arrives two pulses late, or three if it is in the first ms.
    band = {"band": {"wavelength_start": 3.956034006e-3 * (2e6 / 60 + 1000) / 20}}
    made_by = recorded.pulses - 2 - (recorded.tofs < 1_000_000)
    good = (recorded.ids != 1) & (made_by % 10 != 9)
    for name, seconds, chosen in (
        ("first", (0, 0.5), made_by < BEGIN + 30),
        ("second", (0.5, None), made_by >= BEGIN + 30),
    ):
        found = recorded.x.reduce(name, run=1, parts=band, seconds=seconds)
        assert found.counts.tolist() == np.bincount(recorded.ids[good & chosen] - 1).tolist()
    assert {"first", "second"} <= set(recorded.recounted())


def test_a_trial_calibration_from_the_command_line_leaves_the_instrument(recorded, tmp_path):
    cluster = recorded.cluster
    reduce = ("reduce", "x", "d", "--run", 1, "--axis", "d_spacing:0:2:10")
    assert "difc" in cluster.run(*reduce, check=False).stderr.lower()

    def pattern():
        text = cluster.run("histogram", "csv", "x", "d", "--run", 1).stdout
        return [int(row["counts"]) for row in csv.DictReader(text.splitlines())]

    for least, more in ((4000, ()), (5000, ("--replace",))):
        rows = "".join(f"{one},{least + one}\n" for one in range(1, 65))
        (tmp_path / "cal.csv").write_text("id,difc\n" + rows)
        cluster.run(*reduce, "--calibration", tmp_path / "cal.csv", "--where", "field=:7", *more)
        chosen = recorded.as_recorded() & ~np.isin(recorded.pulses - BEGIN, range(40, 70))
        d = (recorded.tofs / 1000 / (least + recorded.ids))[chosen]
        expected = np.histogram(d[d < 2], 2 * np.arange(11) / 10)[0].tolist()
        assert pattern() == expected
    assert "already" in cluster.run(*reduce, check=False).stderr
    assert cluster.run(*reduce, "--replace", check=False).returncode != 0
    assert pattern() == expected
    assert recorded.x.changes()["version"] == 0
    assert "d" in recorded.recounted()
    cluster.run("reduce", "x", "d", "--run", 1, "--remove")
    assert "d" not in [one["name"] for one in recorded.x.run(1).reductions]


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        ("image --run 1", "was recorded with"),
        ("new --run 7", "no run 7"),
        ("new --run 1 --axis tof:5:1:10", "must rise"),
        ("new --run 1 --seconds 5:6", "lasted 1.66"),
        ("new --run 1 --seconds 5", "not a range"),
        ("new --run 1 --where feild=1:2", "field"),
        ("new --run 1 --where field=2:1", "must rise"),
        ("new --run 1 --mask 500", "500"),
        ("new --run 1 --set place/b={}", "'b'"),
    ],
)
def test_a_wrong_order_is_told_why(recorded, words, cause):
    result = recorded.cluster.run("reduce", "x", *words.split(), check=False)
    assert result.returncode != 0
    assert cause in result.stderr


def test_late_events_count_as_far_as_they_had_come_and_results_outlive_the_events(start_cluster):
    recorded = Recorded(start_cluster(text=FACILITY))
    x, cluster = recorded.x, recorded.cluster

    def send_late(total):
        with recorded.source("a") as bank:
            for pulse in (BEGIN + 50, BEGIN + 9, BEGIN + 2):
                bank.send_events(pulse, [1, 2], [5, 5], late=True)
        wait_for(lambda: (late := x.run(1).late) and late.events == total, "the late events")

    send_late(6)
    on_time = x.reduce("high", TOF, run=1, where={"field": (10, 11)}).counts
    both = x.histogram("high", run=1, part="all")
    assert ((both.counts - on_time)[0].tolist(), both.complete) == ([1] + [0] * 15, True)
    send_late(12)
    assert not x.histogram("high", run=1, part="late").complete
    assert recorded.recounted() == ["high"]

    cluster.run("archive", "delete", "x", "--run", 1, "--yes")
    with pytest.raises(halvard.HalvardError, match="deleted"):
        x.reduce("high", TOF, run=1, replace=True)
    cluster.stop()
    cluster.start()
    assert x.histogram("high", run=1).counts.tolist() == on_time.tolist()


def test_a_cluster_without_archivers_reduces_from_its_log(start_cluster):
    recorded = Recorded(start_cluster(text="[cluster]\narchivers = 0\n" + FACILITY))
    found = recorded.x.reduce("plain", TOF, run=1)
    assert found.counts[0].tolist() == recorded.spectrum(recorded.as_recorded())


def test_a_reduction_is_exact_whatever_fails_and_a_deletion_waits_for_it(cluster):
    for seconds in (1, 3):
        cluster.generate(seconds, rate="2M")
    cluster.audited_run(2)
    cluster.run("archive", "delete", "small", "--run", 1, "--yes")
    small = halvard.connect("small", cluster.client_file, patience=PATIENCE)
    image = small.histogram("image", run=2).counts.tolist()

    def state_of(name):
        return {one["name"]: one["state"] for one in small.run(2).reductions or ()}.get(name)

    def check(name):
        wait_for(lambda: state_of(name) not in (None, "pending"), f"the reduction {name}")
        assert small.histogram(name, run=2).counts.tolist() == image

    for archiver in cluster.status("archiver"):
        with cluster.paused(archiver):
            small.reduce(archiver["name"], run=2, timeout=PATIENCE)
        check(archiver["name"])

    archivers, leader = cluster.status("archiver"), cluster.process("root", state="leader")
    doomed = [archivers[0], leader, cluster.status("log")[0], *cluster.status("gateway")]
    with cluster.paused(*archivers[1:]):
        cluster.signal(archivers[0], signal.SIGSTOP)
        cluster.run("reduce", "small", "killed", "--run", 2, "--no-wait")
        assert state_of("killed") == "pending"
        for process in doomed:
            cluster.signal(process, signal.SIGKILL)
    check("killed")

    cluster.wait_for_health()
    with cluster.paused(*cluster.status("root")):
        cluster.run("reduce", "small", "awaited", "--run", 2, "--no-wait")
        deletion = cluster.spawn("archive", "delete", "small", "--run", 2, "--yes")
        wait_for(lambda: "awaited" in deletion.errors(), "the deletion to wait")
    deletion.wait()
    check("awaited")

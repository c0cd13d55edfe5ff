"""An instrument that is calibrated, moved and added to, against numpy's count of its events."""

import contextlib
import json
import shutil
import signal
import tomllib

import h5py
import halvard
import numpy as np
import pytest
from halvard.source import Source
from harness import wait_for
from harness.binning import difc_of, on_axis
from harness.program import PATIENCE
from harness.released import EVENTS, unpack_release

SILICON = np.array([3.1356, 1.9201, 1.6375])
PIXELS = 128 * 64
GROUPS = np.arange(PIXELS) * 4 // PIXELS
MOVE = ("two_theta = [-90, -130]", "two_theta = [-60, -100]")


class Beamline:
    """Sends silicon's lines by each pixel's true DIFC, and notes the DIFC that is described."""

    def __init__(self, cluster, stack):
        self.cluster = cluster
        self.pulse = 1000
        self.random = np.random.default_rng(7)
        self.events = []
        self.described = {bank: self.nominal(bank) for bank in ("bank1", "bank2")}
        self.true = {bank: difc * (1.01 + 0.004 * GROUPS) for bank, difc in self.described.items()}
        self.ids = {"bank1": 1 + np.arange(PIXELS), "bank2": 10001 + np.arange(PIXELS)}
        options = {"program": cluster.program, "follow_timing": False, "timeout": PATIENCE}
        self.sources = {
            name: stack.enter_context(Source("small", name, cluster.client_file, **options))
            for name in ("timing", "bank1", "bank2", "sample")
        }
        self.play(1, jump=True)

    def nominal(self, bank):
        instrument = tomllib.loads(self.cluster.config.read_text())["instrument"][0]
        table = next(one for one in instrument["bank"] if one["name"] == bank)
        return difc_of(instrument["moderator_distance"], table)

    def play(self, pulses, jump=False):
        for pulse in range(self.pulse, self.pulse + pulses):
            self.sources["timing"].send_pulse(pulse, charge_uah=0.01, jump=jump)
            for number, (bank, true) in enumerate(self.true.items()):
                at = self.random.integers(PIXELS, size=2000)
                d = self.random.choice(SILICON, len(at)) * self.random.normal(1, 0.002, len(at))
                tofs_ns = (d * true[at] * 1000).astype(np.int32)
                self.sources[bank].send_events(pulse, self.ids[bank][at], tofs_ns, last=True)
                seen = tofs_ns / 1000.0 / self.described[bank][at]
                self.events.append((pulse, seen, 4 * number + GROUPS[at], self.ids[bank][at]))
            self.sources["sample"].close_through(pulse)
        self.pulse += pulses
        for source in self.sources.values():
            source.flush(PATIENCE)

    def counts(self, run, low, high, bins, masked_from=np.inf):
        found = [
            on_axis({"range": (low, high), "bins": bins}, d[kept], groups[kept])
            for pulse, d, groups, ids in self.events
            if run.first_pulse <= pulse <= run.last_pulse
            for kept in [(ids > 100) | (pulse < masked_from)]
        ]
        return np.bincount(np.concatenate(found), minlength=8 * bins).reshape(8, bins)


def line_positions(counts):
    """Of the line at 1.92 angstrom, in each group."""
    centres = (np.arange(2048) + 0.5) * 4 / 2048
    near = counts * (abs(centres - SILICON[1]) < 0.12)
    return (near * centres).sum(axis=1) / near.sum(axis=1)


def kill(cluster, role, **fields):
    cluster.signal(cluster.process(role, **fields), signal.SIGKILL)


def edit(cluster, old, new):
    text = cluster.config.read_text()
    assert old in text
    cluster.config.write_text(text.replace(old, new))


@pytest.mark.sanitized
def test_calibrating_moving_and_adding_a_sensor_while_processes_fail(start_cluster, tmp_path):
    cluster = start_cluster(edit={"pulse_hz = 60": "pulse_hz = 60\nbarrier_pulses = 60"})
    small = halvard.connect("small", cluster.client_file)

    def counts(name, run):
        return cluster.bins(name, f"run:{run.id}")[0].reshape(8, -1)

    with contextlib.ExitStack() as stack:
        beam = Beamline(cluster, stack)
        small.start_run("silicon")
        beam.play(30)
        first = small.stop_run(timeout=PATIENCE)
        errors = line_positions(counts("d_spacing", first)) / SILICON[1]
        assert errors.min() > 1.009

        small.start_run("checked")
        for number, bank in enumerate(beam.described):
            beam.described[bank] = beam.described[bank] * errors[4 * number + GROUPS]
        at = small.load_calibration(list(beam.ids.values()), list(beam.described.values()))
        assert at == beam.pulse
        kill(cluster, "worker")
        beam.play(40)
        second = small.stop_run(timeout=PATIENCE)
        assert line_positions(counts("d_spacing", second)) == pytest.approx(SILICON[1], rel=3e-4)

        small.start_run("moved")
        beam.play(20)
        kill(cluster, "node")
        edit(cluster, *MOVE)
        foreseen = cluster.run("check", cluster.config, "--cluster", cluster.client_file).stdout
        assert "small: a reload sets place/bank2 to" in foreseen
        assert "bank1" not in foreseen
        moved = beam.pulse + 15
        assert f"holds from pulse {moved}" in cluster.run("reload", "--at", moved).stdout
        for ingest in ("ingest-0", "ingest-1"):
            kill(cluster, "ingest", name=ingest)
        beam.play(15)
        # The move ends the calibration of that bank alone.
        beam.true["bank2"] = beam.described["bank2"] = beam.nominal("bank2")
        beam.play(70)
        kill(cluster, "root", state="leader")
        added = small.add_sensor("pressure", "bar")
        beam.sources["sample"].send_reading("pressure", 2.5, pulse=beam.pulse)
        beam.play(10)
        masked = small.set_mask(range(1, 101))
        kill(cluster, "gateway", name="gateway-0")
        kill(cluster, "node", name="node-01")
        beam.play(10)
        axis = halvard.Axis("d_spacing", 1.5, 2, 100)
        small.set_histogram("late", axis, groups_per_bank=4, backfill=True)
        beam.play(10)
        third = small.stop_run(timeout=PATIENCE)

    for run in (first, second, third):
        assert cluster.audited_run(run.id)["audit"] == "equal"
        assert np.array_equal(counts("d_spacing", run), beam.counts(run, 0, 4, 2048, masked))
        cluster.run("recount", "small", "--run", run.id)
    assert np.array_equal(counts("late", third), beam.counts(third, 1.5, 2, 100, masked))
    sums = [run.exposure for run in (first, second, third)]
    sums.append(small.histogram("image", pulses=(moved, added - 1)).exposure)
    spans = [(one.first_description, one.last_description) for one in sums]
    assert spans == [(0, 0), (1, 1), (1, 3), (2, 2)]
    assert "pressure" in [sensor["name"] for sensor in small.description["sensors"]]

    # A restart applies the file no second time.
    before = small.changes()
    cluster.stop()
    cluster.start()
    assert halvard.connect("small", cluster.client_file).changes() == before
    wait_for(
        lambda: cluster.run("archive", "check", "small", check=False).returncode == 0, "copies"
    )
    cluster.stop()

    archives = []
    for archive in cluster.data.glob("archiver-*"):
        archives += ["--archive", shutil.move(archive, tmp_path)]
    shutil.rmtree(cluster.data)
    cluster.config.unlink()
    del cluster.env["HALVARD_CLUSTER"]
    for run in (first, third):
        cluster.run("recount", "small", "--run", run.id, *archives)
    cluster.run("export", "small", "--run", third.id, "--output", tmp_path / "3.nxs", *archives)
    with h5py.File(tmp_path / "3.nxs") as root:
        entry = root["entry"]
        periods = list(entry["description_history"].values())
        assert [one["first_pulse"][()] for one in periods] == [
            third.first_pulse,
            *(moved, added, masked),
        ]
        assert [one["mask"][()].tolist() for one in periods] == [[], [], [], [[1, 100]]]
        assert list(periods[1]["banks"]) == ["bank2"]
        assert np.array_equal(periods[1]["banks/bank2/difc"][()].ravel(), beam.described["bank2"])
        assert np.array_equal(entry["instrument/bank1/difc"][()].ravel(), beam.described["bank1"])
        assert entry["DASlogs/pressure/value"][()].tolist() == [2.5]


def test_a_wrong_change_is_refused_with_its_cause_and_changes_nothing(cluster):
    small = halvard.connect("small", cluster.client_file)
    for parts, cause in [
        (
            {"place/bank3": {"distance": 1}},
            "there is no bank 'bank3', and only the facility file adds",
        ),
        ({"palce/bank1": {}}, "did you mean 'place'"),
        ({"place/bank1": {"distance": -1}}, "'distance' must be from"),
        ({"place/bank1": {"distance": 2}}, "d_spacing needs the DIFC of bank 'bank1'"),
        ({"instrument": {"moderator_distance": 900}}, "out of reach"),
        ({"calibration/bank1": {"difc_file": "difc.csv"}}, "has no field 'difc_file'"),
        ({"calibration/bank1": {"table": [1, 2]}}, "needs 8192 numbers"),
        ({"calibration/bank1": {"table": [1234.567] * 200_000}}, "but has 200000"),
        ({"calibration/bank1": {"table": [-1] * PIXELS}}, "cannot be -1"),
        ({"sensor/a b": {}}, "a sensor's name"),
        ({"sensor/a": {"source": "bank1"}}, "there is no source of sensors 'bank1'"),
    ]:
        with pytest.raises(halvard.HalvardError, match=cause):
            small.set_description(parts)
    with pytest.raises(halvard.HalvardError, match="pixel 2 of bank 'bank1' has no DIFC"):
        small.load_calibration([1], [5000])
    assert small.changes() == {"version": 0, "parts": {}}

    small.remove_sensor("field")
    options = {"program": cluster.program, "follow_timing": False}
    with (
        pytest.raises(halvard.HalvardError, match="has no sensor 'field'"),
        Source("small", "sample", cluster.client_file, **options) as source,
    ):
        source.send_reading("field", 1, pulse=1)
        source.flush(PATIENCE)


def write_table(cluster, difc):
    rows = "".join(f"{pixel},{difc + pixel % 7}\n" for pixel in range(1, 20000))
    (cluster.directory / "difc.csv").write_text("id,difc\n" + rows)


def exported_difc(cluster, run):
    file = cluster.directory / f"{run}.nxs"
    cluster.run("export", "small", "--run", run, "--output", file, "--no-events")
    with h5py.File(file) as root:
        return root["entry/instrument/bank1/difc"][0, 0]


def test_released_data_is_calibrated_in_mid_run_by_a_file_edited_while_it_was_stopped(
    start_cluster,
):
    cluster = unpack_release(start_cluster)
    write_table(cluster, 3000)
    edit(cluster, 'name = "bank1"', 'name = "bank1"\ndifc_file = "difc.csv"')
    edit(cluster, 'name = "field"', 'name = "pressure"')
    cluster.start().generate(0.5, run=False)
    cluster.run("run", "stop", "small")
    spanning = cluster.audited_run(3)
    assert spanning["audit"] == "equal"
    assert [spanning["exposure"][f"{end}_description"] for end in ("first", "last")] == [0, 1]

    write_table(cluster, 4000)
    cluster.run("reload")
    ledger = cluster.generate(0.5)
    cluster.check_run(4, ledger)
    assert "pressure" in {reading["name"] for line in ledger for reading in line["readings"]}
    cluster.run("recount", "small", "--run", 3)
    verdict = json.loads(cluster.run("recount", "small", "--run", 2, "--json").stdout)
    assert verdict["events"] == EVENTS[2]
    assert exported_difc(cluster, 2) not in (3001, 4001)
    assert exported_difc(cluster, 4) == 4001


def test_a_host_with_an_empty_disk_and_the_edited_file_gets_the_first_description(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe([9], fronts=[9, 4])
    write_table(cluster, 3000)
    edit(cluster, 'name = "bank1"', 'name = "bank1"\ndifc_file = "difc.csv"')
    hosts.start_all()
    cluster.generate(0.5)
    write_table(cluster, 4000)
    cluster.run("reload")

    hosts.ups[4] = hosts.start(4)
    assert cluster.process(name="node-01", state="running")
    cluster.check_run(2, cluster.generate(0.5))
    assert "another description" not in cluster.run("status").stdout
    cluster.env["HALVARD_CLUSTER"] = str(hosts.data(4) / "client.toml")
    assert [exported_difc(cluster, run) for run in (1, 2)] == [3001, 4001]


def test_a_node_that_restarts_gets_a_table_that_only_the_archive_still_has(start_cluster):
    cluster = start_cluster(
        edit={"[[instrument]]": "[cluster]\nlog_limit_gb = 0.064\n[[instrument]]"}
    )
    difc = np.full(PIXELS, 4321.0987)
    halvard.connect("small", cluster.client_file).load_calibration(1 + np.arange(PIXELS), difc)

    def in_log():
        for file in cluster.data.glob("log-*/**/*"):
            with contextlib.suppress(OSError):
                if difc[:16].tobytes() in file.read_bytes():
                    return True
        return False

    assert in_log()
    generator = cluster.start_generator(3600, rate="4M", run=False)
    wait_for(lambda: not in_log(), "the table to leave the log")
    assert generator.wind_down() == 0
    for node in cluster.status("node"):
        cluster.signal(node, signal.SIGKILL)
    cluster.check_run(1, cluster.generate(0.5, seed=2))

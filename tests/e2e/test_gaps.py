"""Sources that miss pulses. Each counts 10 events for each pulse of 1 uAh that it is live for."""

import contextlib
import csv
import itertools
import json
import urllib.error

import h5py
import pytest
from halvard.source import Source, SourceError
from harness import wait_for

PIXELS = {"bank1": 1, "bank2": 10001, "monitor": None}
# Each test has its own pulses, of which the first 120 are usually a run.
FIRST_PULSES = itertools.count(0, 480)


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster()


class Beam:
    def __init__(self, cluster, lives):
        self.cluster, self.lives, self.first = cluster, lives, next(FIRST_PULSES)
        self.timing = self.connect("timing")
        self.timing.close_through(self.first + 5, jump=True)
        self.timing.flush()
        self.first += 6

    def connect(self, name):
        source = Source("small", name, self.cluster.client_file, program=self.cluster.program)
        self.lives.callback(self.leave, source)
        return source

    @staticmethod
    def leave(source):
        with contextlib.suppress(SourceError):
            source.sign_off()

    def start(self, **fields):
        return self.cluster.api("commands", {"command": "start_run", **fields})

    def start_at_first(self, **preset):
        return self.start(at=self.first, preset=preset or {"seconds": 2})["run"]

    def declare(self, pulses):
        for pulse in pulses:
            self.timing.send_pulse(self.first + pulse, charge_uah=1)
        self.timing.flush()

    def send(self, source, name, pulses, **options):
        ids = None if PIXELS[name] is None else [PIXELS[name]] * 10
        for pulse in pulses:
            source.send_events(self.first + pulse, ids, [10**6] * 10, **{"last": True} | options)
        source.flush()

    def play(self, name, pulses):
        source = self.connect(name)
        self.send(source, name, pulses)
        return source

    def record(self, run):
        record = self.cluster.audited_run(run)
        assert record["audit"] == "equal"
        self.cluster.run("recount", "small", "--run", run)
        return record

    def gaps(self, record, source):
        return [
            (gap["first_pulse"] - self.first, gap["last_pulse"] - self.first)
            for gap in record["gaps"]
            if gap["source"] == source
        ]

    def normalised(self, run, histogram="image", by="charge", key="bank", **view):
        """The sum of the CSV's normalised column, for each value of `key` that has one."""
        query = {"sum": f"run:{run}", "format": "csv", "normalise": by} | view
        text = self.cluster.fetch(f"histograms/{histogram}", **query).decode()
        sums = {}
        for row in csv.DictReader(text.splitlines()):
            if row["normalised"]:
                sums[row[key]] = sums.get(row[key], 0) + float(row["normalised"])
        return sums

    def problems(self):
        return "\n".join(text for root in self.cluster.status("root") for text in root["problems"])


@pytest.fixture
def beam(cluster):
    with contextlib.ExitStack() as lives:
        yield Beam(cluster, lives)


@pytest.mark.parametrize("how", ["restart", "close", "sign_off", "declare"])
def test_a_bank_that_misses_half_a_run_is_divided_by_half_its_charge(beam, how):
    run = beam.start_at_first()
    beam.play("bank1", range(126))
    beam.play("monitor", range(126))
    bank = beam.play("bank2", range(60))
    if how != "sign_off":
        beam.send(bank, "bank2", [60], last=False)
    if how == "restart":
        bank.close()
        beam.play("bank2", range(120, 126))
    elif how == "close":
        beam.cluster.api("commands", {"command": "close_source", "name": "bank2"})
    elif how == "sign_off":
        bank.sign_off()
    else:
        bank.declare_loss(beam.first + 60, beam.first + 119)
        beam.send(bank, "bank2", range(120, 126))
    beam.declare(range(126))

    record = beam.record(run)
    live = {name: (its["pulses"], its["charge_uah"]) for name, its in record["sources"].items()}
    assert live == {"bank1": (120, 120), "bank2": (60, 60), "monitor": (120, 120)}
    assert record["sources"]["bank2"]["not_live"] == (0 if how == "sign_off" else 10)
    assert beam.gaps(record, "bank2") == [(60, 119)]
    assert len(record["gaps"]) == 1
    assert beam.normalised(run) == {"bank1": 10, "bank2": 10}
    assert beam.normalised(run, by="monitor:monitor") == {"bank1": 1, "bank2": 1}
    groups = beam.normalised(run, "d_spacing", key="group", columns=1)
    assert (groups["0"], groups["4"]) == (10, 10)


def test_an_absent_bank_is_named_and_has_no_normalised_value(beam):
    bank = beam.connect("bank1")
    beam.connect("sample")
    said = beam.cluster.run("run", "start", "small", "--at", beam.first, "--seconds", 2)
    assert said.stderr.endswith("until they connect: bank2, monitor\n")
    run = beam.cluster.api("runs", limit=1)["runs"][0]["id"]
    beam.send(bank, "bank1", range(126))
    beam.declare(range(126))

    assert beam.record(run)["sources"]["bank2"]["charge_uah"] == 0
    assert beam.normalised(run) == {"bank1": 10}
    frames = beam.cluster.frames()
    ours = [frame["absent"] for frame in frames if frame["run"] == run and frame["complete"]]
    assert ours == [["bank2", "monitor"]] * 20
    with pytest.raises(urllib.error.HTTPError, match="409"):
        beam.normalised(run, by="monitor:monitor")


def test_events_of_undeclared_pulses_are_tallied_apart(beam):
    run = beam.start_at_first()
    beam.play("bank1", range(246))
    beam.declare([*range(60), *range(180, 246)])

    record = beam.record(run)
    assert beam.normalised(run) == {"bank1": 10}
    assert record["exposure"]["seconds"] == 2
    assert (record["exposure"]["events"], record["exposure"]["undeclared"]) == (2400, 1200)
    assert beam.gaps(record, "timing") == [(60, 179)]


def test_events_that_are_in_no_bin_are_counted_once_and_exported(beam, tmp_path):
    run = beam.start_at_first(seconds=0.3)
    bank = beam.play("bank1", range(7))
    beam.send(bank, "bank1", [7], last=False)
    bank.close()
    beam.play("bank1", range(8, 24))
    beam.declare([pulse for pulse in range(24) if pulse != 14])

    record = beam.record(run)
    assert (record["exposure"]["events"], record["exposure"]["undeclared"]) == (180, 10)
    assert record["sources"]["bank1"]["not_live"] == 10
    assert beam.cluster.bins("image", f"run:{run}")[0].sum() == 160
    frames = [one for one in beam.cluster.frames() if one["complete"] and one["run"] == run]
    tallies = [(one["events"], one["not_live"], one["undeclared"]) for one in frames]
    assert tallies == [(60, 0, 0), (60, 10, 0), (20, 0, 0), (10, 0, 10), (30, 0, 0)]
    beam.cluster.run("export", "small", "--run", run, "--output", tmp_path / "a.nxs")
    names = []
    with h5py.File(tmp_path / "a.nxs") as root:
        root.visit(names.append)
        assert sum(root[name].size for name in names if name.endswith("/event_id")) == 180


def test_a_run_ordered_while_timing_is_off_begins_with_its_first_pulse(beam):
    bank = beam.play("bank1", range(300))
    run = beam.start(preset={"seconds": 1})["run"]
    beam.send(bank, "bank1", range(300, 366))
    beam.declare(range(300, 366))

    record = beam.record(run)
    assert (record["first_pulse"], record["exposure"]["events"]) == (beam.first + 300, 600)


def test_pulses_that_go_to_another_target_count_as_time(beam):
    ours = [pulse for pulse in range(150) if pulse % 5 < 4]
    run = beam.start(at=beam.first + 4, preset={"seconds": 2})["run"]
    beam.play("bank1", ours)
    beam.declare(ours)

    record = beam.record(run)
    assert (record["exposure"]["pulses"], record["exposure"]["seconds"]) == (96, 2)
    assert beam.gaps(record, "timing") == []
    assert beam.cluster.bins("image", "last:1")[1]["exposure"]["pulses"] in range(48, 52)


def test_a_preset_of_counts_leaves_out_masked_events(beam):
    mask = {"command": "set_mask", "mask": [[PIXELS["bank2"]] * 2], "at": beam.first}
    beam.cluster.api("commands", mask)
    beam.cluster.api("commands", mask | {"mask": [], "at": beam.first + 120})
    run = beam.start_at_first(counts=1000)
    beam.play("bank1", range(126))
    beam.play("bank2", range(126))
    # With the masked ones there are 1,200 by now, and asking the root gives it time to act.
    beam.declare(range(60))
    wait_for(lambda: beam.cluster.api(f"runs/{run}")["exposure"]["events"] == 1200, "the counts")
    beam.problems()
    # A root that saw only some of these would stop the run at an earlier window.
    with beam.cluster.paused(*beam.cluster.status("root")):
        beam.declare(range(60, 120))

    assert beam.record(run)["exposure"]["counts"] == 1200


def test_what_reaches_no_histogram_shows_in_the_record_and_in_status(beam):
    run = beam.start_at_first()
    beam.send(swapped := beam.connect("bank2"), "bank1", range(126))
    bank = beam.play("bank1", range(60))
    beam.send(bank, "bank1", [3], late=True)
    bank.declare_omission("a <damaged> message", events=7)
    bank.send_events(beam.first + 60, None, [0] * 500)
    with pytest.raises(SourceError, match="need pixel ids"):
        bank.flush()
    beam.send(bank, "bank1", range(60, 126))
    beam.declare(range(126))

    record = beam.record(run)
    assert record["sources"]["bank2"]["unknown"] == 1200 < swapped.saved_events
    ours = record["sources"]["bank1"]
    assert (ours["events"], ours["late"], ours["left_out"]) == (1200, 10, 507)
    assert record["omissions"] == [{"source": "bank1", "count": 1, "latest": "a <damaged> message"}]
    # The pulse of the refused batch is not live.
    assert (beam.cluster.bins("image", f"run:{run}")[0].sum(), ours["not_live"]) == (1190, 10)
    told = ("bank2 have unknown pixel ids", "10 events of bank1", "507 events", "<damaged>")
    assert [words for words in told if words not in beam.problems()] == []
    with beam.cluster.paused(beam.cluster.process("root", state="leader")):
        wait_for(lambda: all(words in beam.problems() for words in told), "the other root to tell")


def test_an_invalid_reading_is_no_value(beam):
    cluster = beam.cluster
    with Source("small", "sample", cluster.client_file, False, program=cluster.program) as sample:
        sample.send_reading("field", 2.5, pulse=beam.first)
        sample.send_reading("field", None, pulse=beam.first + 1)
        sample.close_through(beam.first + 11)
    beam.declare(range(12))

    def frames():
        return [f for f in cluster.frames() if f["complete"] and f["first_pulse"] >= beam.first]

    first, second = wait_for(lambda: len(found := frames()) == 2 and found, "both windows")
    assert [reading["value"] for reading in first["readings"]] == [2.5, None]
    assert second["in_force"] == {"field": None}


def test_the_readings_that_a_frame_cannot_list_come_in_pages_and_in_the_export(beam, tmp_path):
    cluster, run = beam.cluster, beam.start_at_first(seconds=0.1)
    with Source("small", "sample", cluster.client_file, False, program=cluster.program) as sample:
        for batch in range(66):
            reading = {"name": "field", "value": batch, "pulse": beam.first + batch // 11}
            sample._send({"readings": [reading] * 4000})
    beam.declare(range(12))
    beam.record(run)

    frames = cluster.frames()
    (frame,) = (
        one for one in frames if one["run"] == run and (one["complete"] or one["written_off"])
    )
    assert (frame["complete"], frame["written_off"]) == (True, False)
    assert frame["incomplete_sources"] == []
    paged, cursor = [], 0
    while cursor is not None:
        page = cluster.api("readings", **{"mark": frame["mark"], "from": cursor})
        paged += [(one["pulse"], one["value"]) for one in page["readings"]]
        cursor = page["next"]
    assert paged == [(beam.first + batch // 11, batch) for batch in range(66) for _ in range(4000)]
    for mark, status in (("", "400"), ("1_1", "404")):
        with pytest.raises(urllib.error.HTTPError, match=status):
            cluster.api("readings", mark=mark)
    assert ([one["value"] for one in frame["readings"]], frame["unlisted_readings"]) == (
        [65],
        263_999,
    )
    cluster.run("export", "small", "--run", run, "--output", tmp_path / "a.nxs")
    with h5py.File(tmp_path / "a.nxs") as root:
        values = root["entry/DASlogs/field/value"][-264_000:]
    assert values.tolist() == [batch for batch in range(66) for _ in range(4000)]


def test_an_axis_beyond_the_times_of_flight_is_refused(cluster):
    axis = {"quantity": "wavelength", "low": 6, "high": 12, "bins": 10}
    with pytest.raises(urllib.error.HTTPError, match="400") as refusal:
        cluster.api("commands", {"command": "set_histogram", "name": "cold", "axis": axis})
    assert "out of reach" in json.loads(refusal.value.__notes__[0])["error"]

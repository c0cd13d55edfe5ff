"""Banks, monitors and sources that come and go between runs, against numpy's count."""

import contextlib
import json
import re
import signal
import time
import tomllib
import urllib.error

import h5py
import halvard
import numpy as np
import psutil
import pytest
from halvard.source import Source
from harness import wait_for
from harness.beam import beam_on
from harness.program import PATIENCE
from harness.released import PIECES, events_in, unpack_release
from harness.site import site_of

IDS = {
    "bank1": 1 + np.arange(128 * 64),
    "bank2": 10001 + np.arange(128 * 64),
    "rear": 20001 + np.arange(32 * 16),
}
REAR = """
[[instrument.bank]]
name = "rear"
width = 32
height = 16
first_id = 20001
distance = 2
two_theta = [140, 160]
pixel_height = 0.01
"""
ADDED = f"""{REAR}
[[instrument.monitor]]
name = "after"
flight_path = 9

[[instrument.sensor]]
name = "pressure"
unit = "bar"
source = "cell"
"""
TABLE = 'difc_file = "difc.csv"\n'
BY_TIME = """
[[instrument.histogram]]
name = "by_time"
groups_per_bank = 1
axes = [{ quantity = "run_time", range = [0, 1], bins = 5 }, { quantity = "tof", range = [0, 16000], bins = 4 }]
"""  # noqa: E501


def without(text, *headings):
    """Takes out the tables that begin so."""
    kept = [table for table in text.split("\n\n") if not table.strip().startswith(headings)]
    assert len(kept) == len(text.split("\n\n")) - len(headings)
    return "\n\n".join(kept)


def reload(cluster, text, *options):
    cluster.config.write_text(text)
    return cluster.run("reload", *options, check=False)


class Beam:
    """Plays whichever sources have joined, and keeps what it has sent."""

    def __init__(self, cluster, stack):
        self.cluster = cluster
        self.stack = stack
        self.pulse = 6000
        self.random = np.random.default_rng(7)
        self.sources = {}
        self.sent = []
        self.join("timing")
        self.play(6, jump=True)

    def join(self, *names, file=None):
        options = {"program": self.cluster.program, "follow_timing": False, "timeout": PATIENCE}
        for name in names:
            source = Source("small", name, file or self.cluster.client_file, **options)
            self.stack.callback(self.abandon, source)
            self.sources[name] = source

    @staticmethod
    def abandon(source):
        with contextlib.suppress(halvard.HalvardError):
            source.close()

    def play(self, pulses, jump=False):
        for pulse in range(self.pulse, self.pulse + pulses):
            for name, source in self.sources.items():
                if name == "timing":
                    source.send_pulse(pulse, charge_uah=0.5, jump=jump)
                elif name == "cell":
                    source.send_reading("pressure", 2.5, pulse=pulse)
                    source.close_through(pulse)
                else:
                    # So many that they go as pieces.
                    ids = self.random.choice(IDS.get(name, [0]), 9000 if name in IDS else 50)
                    tofs_ns = self.random.integers(16_000_000, size=len(ids), dtype=np.int32)
                    source.send_events(pulse, ids, tofs_ns, last=True)
                    self.sent.append((pulse, name, ids, tofs_ns))
        self.pulse += pulses
        for source in self.sources.values():
            source.flush(PATIENCE)

    def run(self, small, pulses=24):
        self.play(6)
        small.start_run()
        self.play(pulses)
        return small.stop_run(timeout=PATIENCE).id

    def events(self, run, name):
        own = [
            (ids, tofs_ns)
            for pulse, source, ids, tofs_ns in self.sent
            if source == name and run.first_pulse <= pulse <= run.last_pulse
        ]
        return [np.concatenate(column) for column in zip(*own, strict=True)]


def check_run(beam, small, number, banks, monitors):
    """All that can be had of a run has these banks and monitors, and the events that were sent."""
    cluster = beam.cluster
    assert cluster.audited_run(number)["audit"] == "equal"
    run = small.run(number)
    assert set(run.sources) == {*banks, *monitors}
    assert (run.gaps, set(run.exposure.monitors)) == ([], set(monitors))
    events = {name: beam.events(run, name) for name in run.sources}

    image = small.histogram("image", run=number)
    assert image.counts.size == sum(len(IDS[bank]) for bank in banks)
    for bank in banks:
        counted = np.bincount(events[bank][0] - IDS[bank][0], minlength=len(IDS[bank]))
        assert (image.bank(bank).ravel() == counted).all()
        assert (cluster.bins("image", f"run:{number}", bank=bank)[0] == counted).all()
    spectra = [np.bincount(events[bank][1] // 4_000_000, minlength=4) for bank in banks]
    by_time = small.histogram("by_time", run=number)
    assert (by_time.counts.sum(axis=1) == spectra).all()
    assert np.nansum(by_time.normalised(monitor=monitors[0])) > 0
    spacings = small.histogram("d_spacing", run=number).counts.reshape(len(banks), 4, 2048)
    for bank in set(banks) - {"bank2"}:
        ids, tofs_ns = events[bank]
        spacing = tofs_ns / 1000 / (4000 + ids % 700)
        wanted = np.bincount((spacing[spacing < 4] * 512).astype(int), minlength=2048)
        assert (spacings[banks.index(bank)].sum(axis=0) == wanted).all()

    name = f"again{beam.pulse}"
    tof = ("--axis", "tof:0:16000:4", "--groups-per-bank", 1)
    cluster.run("reduce", "small", name, "--run", number, *tof)
    assert (small.histogram(name, run=number).counts == spectra).all()
    cluster.run("recount", "small", "--run", number)

    path = cluster.directory / f"{name}-{number}.nxs"
    cluster.run("export", "small", "--run", number, "--output", path)
    with h5py.File(path) as file:
        entry = file["entry"]
        assert {key for key in entry if key.endswith("_events") and "event_id" in entry[key]} == {
            f"{bank}_events" for bank in banks
        }
        for bank in banks:
            assert sorted(entry[f"{bank}_events/event_id"][:]) == sorted(events[bank][0])
        kinds = {key: group.attrs.get("NX_class") for key, group in entry.items()}
        assert {key for key in kinds if kinds[key] == "NXmonitor"} == set(monitors)
    return path


@pytest.mark.sanitized
def test_banks_monitors_and_sources_come_and_go_and_each_run_keeps_its_own(start_cluster):
    cluster = start_cluster(up=False)
    ids = [*IDS["bank1"], *IDS["rear"]]
    rows = "".join(f"{pixel},{4000 + pixel % 700}\n" for pixel in ids)
    (cluster.directory / "difc.csv").write_text(f"detid,difc\n{rows}")
    first = cluster.config.read_text().replace("first_id = 1\n", f"first_id = 1\n{TABLE}") + BY_TIME
    grown = first + ADDED.replace("first_id = 20001\n", f"first_id = 20001\n{TABLE}")
    cluster.config.write_text(first)
    cluster.start()
    small = halvard.connect("small", cluster.client_file)
    shapes = {}
    with contextlib.ExitStack() as stack:
        beam = Beam(cluster, stack)
        beam.join("bank1", "bank2", "monitor")
        beam.play(6)
        small.start_run()
        beam.play(12)
        refused = reload(cluster, grown)
        assert refused.returncode == 1
        assert "change only between runs; stop run 1" in refused.stderr
        beam.play(12)
        shapes[small.stop_run(timeout=PATIENCE).id] = ["bank1", "bank2"], ["monitor"]

        assert "not at a stated pulse" in reload(cluster, grown, "--at", 10**6).stderr
        assert reload(cluster, grown).returncode == 0
        token = cluster.directory / "rear.toml"
        cluster.run("token", "create", "rear", "--send", "small", "--output", token)
        beam.join("rear", "after", "cell", file=token)
        shapes[beam.run(small)] = ["bank1", "bank2", "rear"], ["monitor", "after"]
        assert small.run(2).sensors["pressure"].mean == 2.5

        smaller = without(
            grown,
            '[[instrument.bank]]\nname = "bank1"',
            '[[instrument.monitor]]\nname = "monitor"',
            '[[instrument.histogram]]\nname = "monitor"',
            '[[instrument.sensor]]\nname = "pressure"',
        )
        assert "remove that histogram first" in reload(cluster, smaller).stderr
        small.remove_histogram("monitor")
        # They fall silent without signing off, which holds every frame up.
        silent = [beam.sources.pop(name) for name in ("bank1", "monitor", "cell")]
        beam.play(12)
        wait_for(lambda: "bank1" in cluster.frames()[-1]["missing"], "a frame to lack bank1")
        assert reload(cluster, smaller).returncode == 0
        shapes[beam.run(small)] = ["bank2", "rear"], ["after"]
        assert cluster.frames()[-1]["absent"] == []
        with pytest.raises(halvard.HalvardError, match="retired"):
            silent[0].send_events(beam.pulse, [1], [1], last=True)
            silent[0].flush(PATIENCE)
        with pytest.raises(halvard.HalvardError, match="'bank1' of small has been retired"):
            beam.join("bank1")

        for table, cause in [
            (REAR.replace("rear", "new").replace("20001", "100"), "would reuse pixel id 100"),
            (REAR.replace("rear", "monitor").replace("20001", "30001"), "another kind"),
        ]:
            assert cause in reload(cluster, smaller + table).stderr
        turned = smaller.replace("32\nheight = 16", "16\nheight = 32")
        assert "other pixels" in reload(cluster, turned).stderr

        assert reload(cluster, grown).returncode == 0
        beam.join("bank1", "monitor", "cell")
        shapes[beam.run(small)] = ["bank1", "bank2", "rear"], ["monitor", "after"]
        for source in beam.sources.values():
            source.sign_off()
    cluster.kill_everything()
    cluster.start()
    files = {run: check_run(beam, small, run, *shape) for run, shape in shapes.items()}

    cluster.run("replay", files[4], "--instrument", "small", "--run")
    assert cluster.audited_run(5)["audit"] == "equal"
    assert (small.histogram("image", run=5).counts == small.histogram("image", run=4).counts).all()
    cluster.run("archive", "delete", "small", "--run", 2, "--yes")
    del shapes[2]
    cluster.wait_for_health()
    wait_for(lambda: not cluster.run("archive", "check", "small", check=False).returncode, "copies")
    cluster.stop()
    for run in shapes:
        archives = [word for one in cluster.data.glob("archiver-*") for word in ("--archive", one)]
        cluster.run("recount", "small", "--run", run, *archives)


def test_a_host_that_missed_a_change_learns_it_and_no_event_is_lost_meanwhile(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 3, 9])
    hosts.start_all(1, 2, 3)
    first = cluster.config.read_text()
    before = cluster.generate(1, rate="2M")
    own = cluster.directory / "own.toml"
    own.write_text(first)

    cluster.roll_call()
    watching = cluster.watch()
    playing = cluster.start_generator(8, rate="1M", run=False)
    wait_for(lambda: playing.ledger() and watching.records(), "frames")
    # This host's processes run on with the first makeup, and nobody replaces them.
    roots = {one["host"]: psutil.Process(one["pid"]) for one in cluster.roll_call(roles=["root"])}
    stale = next(number for number in (1, 2, 3) if f"{hosts.stem}{number}" in roots)
    hosts.ups[stale].stop(signal.SIGKILL)
    cluster.config.write_text(first + ADDED)
    reloading = cluster.spawn("reload")
    kept = cluster.data / "instruments" / "small.toml"
    wait_for(lambda: "rear" in kept.read_text(), "the change to be recorded")
    cluster.up.stop(signal.SIGKILL)
    reloading.wait(check=False)
    cluster.kill("ingest")
    # A root that has met the change ends by itself, and both roots' hosts lack `halvard up`.
    root = max(roots.values(), key=psutil.Process.is_running)
    with contextlib.suppress(psutil.NoSuchProcess):
        root.kill()
    cluster.wait_for_death({"pid": root.pid})
    cluster.kill("node")
    cluster.start("--host", f"{hosts.stem}9")
    hosts.ups[stale] = hosts.start(stale, own)
    playing.wait()

    def counted():
        frames = {one["first_pulse"]: one for one in watching.records() if one["complete"]}
        return sum(frames[first]["events"] for first in frames if first > before[-1]["pulse"])

    total = sum(line["events"] for line in playing.ledger())
    wait_for(lambda: counted() == total, "every event to be in a complete frame")
    for number in (1, 2, 3):
        file = hosts.data(number) / "client.toml"
        wait_for(lambda file=file: "rear" in file.read_text(), f"host {number} to learn")
    cluster.check_run(2, cluster.generate(1, rate="2M"))
    assert cluster.audited_run(2)["sources"]["rear"]["counts"] > 0
    cluster.check_run(1, before)
    assert len(cluster.bins("image", "run:1")[0]) == 2 * 128 * 64
    for run in (1, 2):
        cluster.run("recount", "small", "--run", run, "--cluster", cluster.config)


def test_the_archive_is_looked_after_by_the_edited_facility_file(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 3, 9])
    hosts.start_all(1, 2, 3)
    cluster.config.write_text(cluster.config.read_text() + ADDED)
    cluster.run("reload", "--all")
    cluster.check_run(1, cluster.generate(1))
    by_file = ("small", "--cluster", cluster.config)
    wait_for(
        lambda: not cluster.run("archive", "check", *by_file, check=False).returncode, "copies"
    )
    deleted = cluster.run("archive", "delete", *by_file, "--run", 1, "--yes")
    assert "deleted the raw events of run 1" in deleted.stdout


def test_an_instrument_that_a_release_recorded_grows(start_cluster):
    cluster = unpack_release(start_cluster, PIECES).start()
    cluster.generate(0.5, run=False)
    cluster.run("run", "stop", "small")
    before = cluster.api("runs/2"), cluster.bins("image", "run:2")[0]
    cluster.stop()
    cluster.config.write_text(cluster.config.read_text() + ADDED)
    cluster.start()

    cluster.check_run(4, cluster.generate(0.5))
    assert len(cluster.bins("image", "run:4")[0]) == len(before[1]) + len(IDS["rear"])
    assert cluster.api("runs/2")["sources"] == before[0]["sources"]
    assert (cluster.bins("image", "run:2")[0] == before[1]).all()
    assert cluster.audited_run(3)["audit"] == "equal"
    verdict = json.loads(cluster.run("recount", "small", "--run", 2, "--json").stdout)
    assert verdict["events"] == events_in(PIECES)[2]


def test_keys_by_source_follow_a_change_and_curves_do_not_mix_banks(start_cluster):
    keys = 'shares = { bank1 = 2, bank2 = 2 }\nexport = "OUT/{run}.nxs"'
    cluster = start_cluster(edit={"silence_limit_s = 30": keys}, up=False)
    first = cluster.config.read_text().replace("OUT", str(cluster.directory))
    cluster.config.write_text(first)
    cluster.start().check_run(1, cluster.generate(0.3))

    keys = "bank2 = 2, rear = 3 }\nretired_sources = ['sample']\nsilence_limit_s = { cell = 5 }"
    changed = without(
        first.replace("bank1 = 2, bank2 = 2 }", keys) + ADDED,
        '[[instrument.bank]]\nname = "bank1"',
        '[[instrument.sensor]]\nname = "temperature"',
        '[[instrument.sensor]]\nname = "field"',
    )
    assert reload(cluster, changed).returncode == 0
    cluster.check_run(2, cluster.generate(0.3))
    small = halvard.connect("small", cluster.client_file)
    names = [source["name"] for source in small.description["sources"]]
    assert names == ["timing", "bank2", "monitor", "rear", "after", "cell"]
    wait_for((cluster.directory / "2.nxs").exists, "the run's file")
    with pytest.raises(halvard.HalvardError, match="other banks"):
        small.curve("d_spacing", run=2, background=[1])
    with pytest.raises(halvard.HalvardError, match="other banks"):
        small.curve("d_spacing", run=2, reference=[1], angle=1)
    small.curve("d_spacing", run=2, background=[1], bank="bank2")
    with pytest.raises(halvard.HalvardError, match="'bank1' is not part of the instrument"):
        small.curve("d_spacing", run=2, bank="bank1")


def test_a_runs_curve_stays_the_same_when_a_bank_is_retired(start_cluster):
    cluster = start_cluster()
    cluster.check_run(1, cluster.generate(0.3))

    def curves():
        small = halvard.connect("small", cluster.client_file, patience=PATIENCE)
        all_kinds = [small.curve("d_spacing", run=1, **per) for per in ({}, {"monitor": "monitor"})]
        return [[one.values.tolist(), one.errors.tolist()] for one in all_kinds]

    before = curves()
    changed = without(cluster.config.read_text(), '[[instrument.bank]]\nname = "bank1"')
    assert reload(cluster, changed).returncode == 0
    cluster.check_run(2, cluster.generate(0.3))
    assert curves() == before


def test_a_retired_bank_comes_back_at_the_end_of_the_file_and_keeps_its_place(start_cluster):
    cluster = start_cluster()
    cluster.check_run(1, cluster.generate(0.3))
    text, heading = cluster.config.read_text(), '[[instrument.bank]]\nname = "bank1"'
    table = next(one for one in text.split("\n\n") if one.strip().startswith(heading))

    def banks():
        return [bank["name"] for bank in cluster.api("")["banks"]]

    assert reload(cluster, without(text, heading)).returncode == 0
    assert reload(cluster, f"{without(text, heading)}\n{table}\n").returncode == 0
    cluster.check_run(2, cluster.generate(0.3))
    cluster.stop()
    cluster.start().check_run(3, cluster.generate(0.3))
    assert banks() == ["bank1", "bank2"]


def test_a_change_gives_up_no_runs_backlog_and_later_sources_have_no_counts_in_it(start_cluster):
    cluster = start_cluster(up=False)
    first = cluster.config.read_text() + BY_TIME
    changed = without(first + ADDED, '[[instrument.bank]]\nname = "bank1"')
    cluster.config.write_text(first)
    small = halvard.connect("small", cluster.start().client_file)
    with contextlib.ExitStack() as stack:
        beam = Beam(cluster, stack)
        beam.join("bank1", "bank2", "monitor")
        beam.play(6)
        small.start_run()
        beam.play(12)
        behind = beam.sources.pop("bank1")
        beam.play(12)
        cluster.run("run", "stop", "small", "--no-wait")
        assert "a stopped run still waits for 'bank1'" in reload(cluster, changed).stderr
        beam.play(6)
        assert "a stopped run still waits for 'bank1'" in reload(cluster, changed).stderr
        for pulse in range(beam.pulse - 18, beam.pulse - 6):
            behind.send_events(pulse, [1], [1], last=True)
        behind.flush(PATIENCE)
        assert reload(cluster, changed).returncode == 0
        run = small.wait_for_run(1, timeout=PATIENCE)
        assert (run.gaps, run.sources["bank1"].counts) == ([], 12 * 9000 + 12)
        cluster.run("histogram", "rebin", "small", "d_spacing", "--bins", 512)

        beam.join("rear", "after")
        beam.play(6)
        for name in ("rear", "after"):
            beam.sources[name].send_events(run.first_pulse, [20001] * 5, [1] * 5, late=True)
        beam.play(12)
        wait_for(lambda: cluster.api("runs/1")["late"]["events"] == 10, "the late part")
    late = cluster.api("runs/1")["late"]["sources"]
    assert [(one["counts"], one["not_live"]) for one in late.values()] == [(0, 5), (0, 5)]
    cluster.run("reduce", "small", "again", "--run", 1, "--axis", "tof:0:16000:4")
    assert small.histogram("again", run=1, part="all").complete
    cluster.run("recount", "small", "--run", 1)


def test_an_ingest_that_is_yet_to_be_replaced_turns_no_new_source_away(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 3, 9])
    hosts.start_all(1, 2, 3)
    ingests = [one for one in cluster.roll_call() if one["role"] == "ingest"]
    stale = next(one for one in ingests if one["host"] != f"{hosts.stem}9")
    hosts.ups[int(stale["host"].removeprefix(hosts.stem))].stop(signal.SIGKILL)
    assert reload(cluster, cluster.config.read_text() + ADDED).returncode == 0
    (other,) = [one for one in ingests if one is not stale]
    wait_for(lambda: cluster.process(name=other["name"])["pid"] != other["pid"], "its successor")
    with cluster.paused(cluster.process(name=other["name"])):
        playing = cluster.start_generator(0.3, run=False)
        # Meanwhile only the ingest that knows no such sources answers.
        time.sleep(2)
    playing.wait()
    assert playing.ledger()

    # Nor one that has joined at the other ingest, and then moves.
    playing = cluster.start_generator(600, run=False)
    wait_for(playing.ledger, "pulses")
    with cluster.paused(cluster.process(name=other["name"])):
        time.sleep(1)
    woken_ns = time.time_ns()
    wait_for(lambda: playing.ledger()[-1]["time_ns"] > woken_ns or not playing.running(), "more")
    assert playing.stop() == 0, playing.errors()
    assert cluster.process(name=stale["name"])["pid"] == stale["pid"]


def frames_of_run(cluster, run):
    frames = cluster.api("frames", after=0)["frames"]
    own = [one for one in frames if one["run"] == run and one["complete"]]
    return [(one["seq"], one["monitors"], one["absent"]) for one in own]


def test_under_a_band_a_monitor_is_swapped_and_earlier_runs_stay_as_they_were(start_cluster):
    old = '[[instrument.monitor]]\nname = "old"\nflight_path = 6\n'
    cluster = start_cluster(edit={"silence_limit_s = 30": "wavelength_start = 0.5"}, up=False)
    first = cluster.config.read_text()
    cluster.config.write_text(f"{first}\n{old}")
    cluster.start().check_run(1, cluster.generate(0.3))
    before = frames_of_run(cluster, 1)
    assert sum(monitors["old"] for _, monitors, _ in before) > 0

    done = reload(cluster, f"{first}\n{old.replace('old', 'new')}")
    assert done.returncode == 0, done.stderr
    cluster.check_run(2, cluster.generate(0.3))
    assert frames_of_run(cluster, 1) == before
    assert set(frames_of_run(cluster, 2)[0][1]) == {"monitor", "new"}
    cluster.run("reduce", "small", "again", "--run", 1, "--axis", "tof:0:16000:4")


def add_a_bank_behind_gateway_1(hosts):
    cluster = hosts.cluster
    hosts.describe([1, 2, 3], fronts=(9, 4))
    cluster.config.write_text(
        re.sub(r"(?m)^node = .*", f"node = ['{hosts.stem}9']", cluster.config.read_text())
    )
    hosts.start_all(1, 2, 3, 4)
    stale = cluster.process("gateway", host=f"{hosts.stem}4")
    cluster.api("state", gateway=1)
    hosts.ups[4].stop(signal.SIGKILL)
    reload(cluster, cluster.config.read_text() + REAR)
    wait_for(lambda: "rear" in str(cluster.api("description", gateway=0)), "the change")
    return stale


def test_a_start_at_a_gateway_that_has_missed_a_change_names_the_new_source(loopback_hosts):
    add_a_bank_behind_gateway_1(loopback_hosts)
    answer = loopback_hosts.cluster.api("commands", {"command": "start_run"}, gateway=1)
    assert "rear" in answer["absent"] + answer["perhaps_absent"]


def test_a_gateway_that_has_missed_a_change_vouches_for_nothing(loopback_hosts):
    cluster, stale = loopback_hosts.cluster, add_a_bank_behind_gateway_1(loopback_hosts)
    for path, query in {"state": {"stale": "false"}, "description": {}, "runs": {}}.items():
        with pytest.raises(urllib.error.HTTPError, match="503") as refusal:
            cluster.api(path, gateway=1, retry_503=False, **query)
        assert "banks or sources of small have changed" in refusal.value.__notes__[0]
    assert cluster.process(name=stale["name"])["pid"] == stale["pid"]


def test_a_new_client_file_has_no_key_or_source_that_f716f8f8_would_refuse(start_cluster):
    cluster = start_cluster(edit={"silence_limit_s = 30": "shares = { bank1 = 2, bank2 = 2 }"})
    first = cluster.config.read_text()
    keys = "bank2 = 2, rear = 3 }\nsilence_limit_s = { cell = 5 }\nshares_timing_clock = ['cell']"
    changed = first.replace("bank2 = 2 }", keys) + ADDED + "[cluster]\narchive_term_entries = 65536"
    assert reload(cluster, changed).returncode == 0
    holders = cluster.directory / "readout.toml"
    cluster.run("token", "create", "readout", "--send", "small", "--output", holders)

    (described,) = tomllib.loads(first)["instrument"]
    del described["shares"]
    for file in (cluster.client_file, holders):
        written = tomllib.loads(file.read_text())
        assert (written["instrument"], written["cluster"]) == ([described], {})
        assert not written["client"]["sensors"].get("small")
        assert set(written["client"]) <= {
            *("format", "token", "authority", "gateways", "ingests", "sockets", "ports"),
            *("certificate", "key", "data", "host", "places", "sensors"),
        }
    with contextlib.ExitStack() as stack:
        Beam(cluster, stack).join("rear", "cell", file=holders)


def test_an_empty_run_has_the_banks_of_its_time(cluster):
    assert reload(cluster, cluster.config.read_text() + REAR).returncode == 0
    for order in ("start_run", "stop_run"):
        cluster.api("commands", {"command": order})
    run = cluster.audited_run(1)
    assert (run["makeup"], "rear" in run["sources"]) == (1, True)


def test_what_a_retired_bank_had_sent_ahead_is_in_no_count_or_rate_of_the_next_run(cluster):
    small = halvard.connect("small", cluster.client_file, patience=PATIENCE)
    with contextlib.ExitStack() as stack:
        beam = Beam(cluster, stack)
        beam.join("bank1", "bank2", "monitor")
        beam.play(6)
        ahead = beam.sources.pop("bank1")
        for pulse in range(beam.pulse, beam.pulse + 12):
            ahead.send_events(pulse, [1], [5_000_000], last=True)
        ahead.flush(PATIENCE)
        changed = without(cluster.config.read_text(), '[[instrument.bank]]\nname = "bank1"')
        assert reload(cluster, changed).returncode == 0
        run = cluster.audited_run(beam.run(small))
    assert (run["audit"], run["gaps"], run["sources"]["bank1"]["unknown"]) == ("equal", [], 6)
    assert run["exposure"]["counts"] == 24 * 9000
    assert small.histogram("image", run=1).normalised().sum() == pytest.approx(9000 / 0.5)


def edit_while_stopped_and_start_the_fronts(hosts):
    """Only host 4 finds the cluster stopped. The ingests' host is left to be started."""
    cluster = hosts.cluster
    hosts.describe([9], fronts=(9, 4, 5))
    hosts.start_all(4, 5)
    for up in (*hosts.ups.values(), cluster.up):
        up.stop()
    cluster.config.write_text(cluster.config.read_text() + REAR)
    for number in (4, 5):
        up = hosts.ups[number] = hosts.start(number)
        wait_for(lambda up=up: any(line.startswith("ready") for _, line in up.lines), "a host")


def test_banks_that_were_edited_at_rest_change_when_the_hosts_start_one_by_one(loopback_hosts):
    edit_while_stopped_and_start_the_fronts(loopback_hosts)
    cluster = loopback_hosts.cluster.start("--host", f"{loopback_hosts.stem}9")
    for data in (cluster.data, loopback_hosts.data(4), loopback_hosts.data(5)):
        wait_for(lambda data=data: "rear" in (data / "client.toml").read_text(), "the change")


def test_the_first_run_after_the_hosts_start_has_the_edited_banks(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    edit_while_stopped_and_start_the_fronts(hosts)
    with cluster.paused({"pid": hosts.ups[4].pid}):
        cluster.start("--host", f"{hosts.stem}9").process("root", state="leader")
        answer = cluster.api("commands", {"command": "start_run"})
    assert "rear" in answer["absent"] + answer["perhaps_absent"]


def test_no_run_starts_while_no_host_can_order_an_edit_that_was_made_at_rest(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe([1])
    hosts.start_all(1)
    for up in (hosts.ups[1], cluster.up):
        up.stop()
    unedited = cluster.directory / "unedited.toml"
    unedited.write_text(cluster.config.read_text())
    cluster.config.write_text(cluster.config.read_text() + REAR)
    # Without the log, which host 1 has, the edit cannot be ordered.
    cluster.start("--host", f"{hosts.stem}9")
    with cluster.paused({"pid": cluster.up.pid}):
        hosts.ups[1] = hosts.start(1, unedited)
        cluster.process("root", state="leader")
        with pytest.raises(urllib.error.HTTPError, match="503"):
            cluster.fetch("commands", {"command": "start_run"}, retry_503=False)
    wait_for(lambda: "rear" in (cluster.data / "client.toml").read_text(), "the change")
    cluster.wait_for_health()
    answer = cluster.api("commands", {"command": "start_run"})
    assert answer["run"] == 1
    assert "rear" in answer["absent"] + answer["perhaps_absent"]


@pytest.mark.needs(cores=3)
def test_an_instrument_is_added_and_archived_and_only_the_gateways_restart(start_cluster):
    with site_of(start_cluster, 8, "") as site:
        cluster = site.cluster

        def pids():
            all_but_gateways = (one for one in cluster.roll_call() if one["role"] != "gateway")
            return {(one["instrument"], one["name"], one["pid"]) for one in all_but_gateways}

        with beam_on(cluster):
            before = pids()
            text = cluster.config.read_text()
            other = text[text.index("[[instrument]]") :].replace('"small"', '"other"')
            # This one finds the instrument in its file only when it wakes.
            with cluster.paused(cluster.process("archiver", host=site.hosts[-1])):
                assert reload(cluster, text + other, "--all").returncode == 0
            cluster.check_run(1, cluster.generate(1, rate="600k", name="other"), name="other")
            site.says("Nothing is wrong")
            assert before <= pids()

        def is_archived_twice():
            return cluster.run("archive", "check", "other", check=False).returncode == 0

        wait_for(is_archived_twice, "two copies")
        cluster.run("reduce", "other", "again", "--run", 1)
        site.kill(site.hosts[-1])
        cluster.run("recount", "other", "--run", 1)

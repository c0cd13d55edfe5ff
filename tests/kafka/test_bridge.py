"""The bridge between librdkafka's mock cluster and a real Halvard cluster."""

import contextlib
import http.client
import http.server
import re
import signal
import threading
import time
import urllib.parse

import numpy as np
import pytest
from harness import ROOT, wait_for

from .beam import IDS, SHARED_CLOCK, Beam, bridge_file, plan, said, start, time_of, wait_for_pulse
from .facility import build_setting, ev44, f144, pl72, read_da00, run_stop

DATA = ROOT.parent / "shared" / "data"


@pytest.mark.sanitized
def test_kills_of_the_bridge_neither_lose_nor_repeat(cluster, kafka):
    # No partition counts as idle before the end, however long the machine keeps the test waiting.
    file = bridge_file(cluster, kafka, "disorder_ms = 100\nidle_ms = 600000", timing=True)
    beam, random = Beam(kafka, timing=True), np.random.default_rng(1)
    bridges = [start(cluster, file)]
    kafka.send("runs", pl72("first", time_of(10)))
    kafka.send("runs", run_stop("first", time_of(200)))
    kafka.send("runs", pl72("second", time_of(200)))
    kafka.send("runs", run_stop("second", time_of(470)))
    for _ in range(10):
        beam.play(50)
        time.sleep(random.uniform(0, 0.06))
        assert bridges[-1].stop(signal.SIGKILL) == -signal.SIGKILL
        bridges.append(start(cluster, file))

    assert beam.check(cluster, 1, 10, 200)["exposure"]["charge_uah"] == 190 * 0.25
    assert beam.check(cluster, 2, 200, 470)["title"] == "second"
    assert len(cluster.api("runs")["runs"]) == 2
    assert not [line for bridge in bridges for line in said(bridge, "late")]
    cluster.run("recount", "small", "--run", 2)
    assert bridges[-1].stop() == 0


def test_a_run_stops_once_producers_are_given_up_though_a_message_was_unreadable(cluster, kafka):
    settings = "from_beginning = true\ngive_up_ms = 1000\ndisorder_ms = 100"
    beam = Beam(kafka)
    kafka.send("events", b"not a FlatBuffer", 1)
    plan(kafka, "run", 0, 60)
    beam.play(38)
    bridge = start(cluster, bridge_file(cluster, kafka, settings))
    run = cluster.audited_run(1)
    assert (run["audit"], run["exposure"]["pulses"]) == ("equal", 60)
    assert [(i["partition"], i["offset"]) for i in said(bridge, "unknown_schema")] == [(1, 0)]
    # The banks are not live until `disorder_ms` after the partition's next pulse, or from as long
    # before their producer's last pulse but one.
    gaps = {(gap["source"], gap["first_pulse"], gap["last_pulse"]) for gap in run["gaps"]}
    spoilt = {(bank, 1, 7) for bank in ("bank1", "bank2")}
    assert gaps == spoilt | {(source, 31, 60) for source in ("bank1", "bank2", "monitor")}
    live = np.bincount(np.concatenate(beam.pulses[7:30]), minlength=IDS[-1] + 1)[IDS]
    assert np.array_equal(cluster.bins("image", "run:1")[0], live)


def test_a_late_event_is_reported_across_a_clean_stop(cluster, kafka):
    file = bridge_file(cluster, kafka, "from_beginning = true\ndisorder_ms = 200")
    beam, watch = Beam(kafka), cluster.watch("--after", 0)
    for reading in [(-(10**6), 280.5), (20, 290), (12, 285.0), (20, 290), (20, 1.0)]:
        kafka.send("motion", f144("SIM:TEMP.RBV", time_of(reading[0]) + 1000, reading[1]))
    kafka.send("events", ev44("efu", [2**62], [0], [1], [1]), 1)
    kafka.send("events", b'["not a FlatBuffer"]', 1)
    kafka.send("runs", pl72("run", time_of(0)))
    kafka.send("runs", run_stop("run", time_of(60)))
    beam.play(80)
    bridge = start(cluster, file)

    first = beam.check(cluster, 1, 0, 60)["first_pulse"]

    def frames_to_the_last():
        seen = [frame for frame in watch.records() if frame["complete"]]
        return seen and seen[-1]["last_pulse"] >= first + 59 and seen

    frames = wait_for(frames_to_the_last, "the last frame")
    readings = {(r["pulse"] - first, r["value"]) for frame in frames for r in frame["readings"]}
    assert readings == {(0, 280.5), (12, 285), (20, 290)}
    assert [(i["partition"], i["offset"]) for i in said(bridge, "bad_time")] == [(1, 0)]
    assert [i["offset"] for i in said(bridge, "conflict")] == [4]

    # A clean stop and a new start keep what is closed.
    assert bridge.stop() == 0
    kafka.send("events", ev44("efu", [time_of(39)], [0], [1, 2], [1, 2]), 0)
    plan(kafka, "next", 80, 110)
    beam.play(50)
    bridge = start(cluster, file)
    beam.check(cluster, 2, 80, 110)
    (late,) = said(bridge, "late")
    assert [late[key] for key in ("topic", "partition", "offset", "events")] == ["events", 0, 69, 2]


def test_a_broker_outage_costs_time_and_no_events(cluster, kafka):
    beam = Beam(kafka)
    kafka.send("runs", pl72("run", time_of(0)))
    kafka.send("runs", run_stop("run", time_of(100)))
    beam.play(50)
    # The outage is longer than the wait for idle producers, and must not be taken for that.
    file = bridge_file(cluster, kafka, "from_beginning = true\ndisorder_ms = 100\nidle_ms = 5000")
    bridge = start(cluster, file)
    kafka.set_brokers("down")
    wait_for(lambda: "Waiting for Kafka" in bridge.errors(), "the bridge to notice")
    time.sleep(5)
    kafka.set_brokers("up")
    wait_for(lambda: "answers again" in bridge.errors(), "the bridge to reconnect")
    kafka.send("events", ev44("efu", [time_of(49)], [0], [1], [7]), 2)
    beam.pulses[49] = np.append(beam.pulses[49], 7)
    beam.play(70)
    beam.check(cluster, 1, 0, 100)
    assert not said(bridge, "late")


def test_a_partition_that_is_still_in_the_old_run_loses_nothing_of_either(cluster, kafka):
    bridge = start(cluster, bridge_file(cluster, kafka, "disorder_ms = 100\nidle_ms = 600000"))
    beam, held, send = Beam(kafka), [], kafka.send
    for name, first, end in (("old", 0, 60), ("new", 60, 120)):
        kafka.send("runs", pl72(name, time_of(first)))
        kafka.send("runs", run_stop(name, time_of(end)))
    beam.play(40)
    kafka.send = lambda *message: held.append(message) if message[2:] == (2,) else send(*message)
    beam.play(100)
    wait_for(lambda: cluster.api("frames", last=1)["frames"], "the old run's first frames")
    time.sleep(1)
    assert held and all(run["state"] != "finished" for run in cluster.api("runs")["runs"])

    for message in held:
        send(*message)
    kafka.flush()
    beam.check(cluster, 1, 0, 60)
    beam.check(cluster, 2, 60, 120)
    assert not said(bridge, "late")


def test_a_partition_without_a_leader_is_waited_for_and_not_skipped(cluster, kafka):
    beam = Beam(kafka)
    kafka.send("runs", pl72("run", time_of(0)))
    kafka.send("runs", run_stop("run", time_of(50)))
    beam.play(60)
    kafka.set_leader("events", 1, -1)
    file = bridge_file(cluster, kafka, "from_beginning = true\nidle_ms = 200\ndisorder_ms = 100")
    bridge = cluster.spawn("bridge", "small", file)
    wait_for(lambda: "Waiting for Kafka" in bridge.errors(), "the bridge to notice")
    time.sleep(1)
    assert not cluster.api("runs")["runs"]
    kafka.set_leader("events", 1, 1)
    beam.check(cluster, 1, 0, 50)


def test_an_outage_of_the_log_costs_time_and_no_events(cluster, kafka):
    bridge = start(cluster, bridge_file(cluster, kafka, "disorder_ms = 100\nidle_ms = 600000"))
    beam = Beam(kafka)
    kafka.send("runs", pl72("run", time_of(0)))
    kafka.send("runs", run_stop("run", time_of(100)))
    beam.play(40)
    wait_for(lambda: cluster.api("frames", last=1)["frames"], "the first frames")
    logs = cluster.status("log")
    with cluster.paused(*logs):
        beam.play(80)
        time.sleep(3)
        for log in logs[:2]:
            cluster.signal(log, signal.SIGKILL)
    beam.check(cluster, 1, 0, 100)
    assert bridge.running() and not said(bridge, "late")


def test_an_outage_of_both_the_log_and_the_brokers_makes_no_event_late(cluster, kafka):
    """The log goes first and returns last, so the bridge need not see the brokers fail."""
    bridge = start(cluster, bridge_file(cluster, kafka, "disorder_ms = 100\nidle_ms = 1000"))

    def send(bank, pulses):
        for pulse in pulses:
            message = ev44("efu", [time_of(pulse)], [0], [5_000_000], [1 + 10_000 * bank])
            kafka.send("events", message, bank)
        kafka.flush()

    plan(kafka, "run", 0, 100)
    for pulse in range(40):
        send(0, [pulse])
        send(1, [pulse])
    wait_for(lambda: cluster.api("frames", last=1)["frames"], "the first frames")
    with cluster.paused(*cluster.status("log")):
        send(0, range(40, 50))
        kafka.set_brokers("down")
        time.sleep(3)
        kafka.set_brokers("up")
    send(0, range(50, 130))
    wait_for_pulse(cluster, 100)
    send(1, range(40, 130))
    sources = cluster.audited_run(1)["sources"]
    for bank in (sources["bank1"], sources["bank2"]):
        assert (bank["counts"], bank["pulses"], bank["late"]) == (100, 100, 0)
    assert bridge.running()


def test_it_stops_rather_than_skip_what_kafka_has_deleted(cluster, kafka):
    file = bridge_file(cluster, kafka)
    assert start(cluster, file).stop() == 0
    for _ in range(12):
        kafka.send("events", bytes(600_000))
        kafka.flush()
    refused = cluster.run("bridge", "small", file, check=False)
    assert refused.returncode == 1
    assert "partition 0 of 'events' now runs from offset" in refused.stderr
    assert "lost messages" in start(cluster, file, "--skip-lost").errors()


@pytest.mark.skipif(not DATA.exists(), reason="../shared/data is absent")
def test_recorded_messages_pass_through_kcat(cluster, kafka):
    for name in ("al00.bin", "ev42.bin", "example_ev44_fb.dat"):
        kafka.kcat("-P", "-t", "events", "-p", 0, DATA / name)
    kafka.kcat("-P", "-t", "motion", "-p", 0, DATA / "al00.bin", DATA / "f144.bin")
    kafka.send("runs", pl72("recorded", 10**18))
    kafka.send("runs", run_stop("recorded", time.time_ns()))
    kafka.flush()
    bridge = start(cluster, bridge_file(cluster, kafka, "from_beginning = true\ngive_up_ms = 500"))
    assert cluster.audited_run(1)["exposure"]["events"] == 1577
    (reading,) = cluster.frames()[-1]["readings"]
    assert (reading["name"], reading["value"]) == ("field", 19.0)
    assert [(line["topic"], line["offset"]) for line in said(bridge, "malformed")] == [
        ("events", 1)
    ]


def test_complete_frames_are_published_as_da00(cluster, kafka):
    more = '[publish]\ntopic = "results"\nhistograms = ["image", "monitor", "d_spacing"]'
    file = bridge_file(cluster, kafka, "disorder_ms = 100\nidle_ms = 600000", True, more)
    bridge = start(cluster, file)
    wait_for(lambda: "Publishing" in bridge.errors(), "the publisher to start")
    beam = Beam(kafka, timing=True)
    beam.play(30)
    values = wait_for(lambda: len(found := kafka.read("results")) >= 8 and found, "two windows")

    # The first window has the pulses 1 to 5, and the second 6 to 11.
    messages = {source: (time_ns, rest) for source, time_ns, rest in map(read_da00, values[4:8])}
    time_ns, bank = messages["small/image/bank2"]
    assert time_ns == bank["start_time"][0] == time_of(5)
    assert (bank["first_pulse"][0], bank["last_pulse"][0], bank["proton_charge"][0]) == (6, 11, 1.5)
    expected = np.bincount(np.concatenate(beam.pulses[5:11]), minlength=IDS[-1] + 1)[10001:]
    assert np.array_equal(bank["signal"][0], expected.reshape(64, 128))
    assert (bank["signal"][0].dtype, *bank["signal"][1:]) == (np.int64, ["y", "x"], "counts")
    monitor = messages["small/monitor"][1]
    assert monitor["signal"][0][119] == 20
    assert np.allclose(monitor["tof"][0], np.linspace(0, 16667, 1001))
    assert monitor["tof"][1:] == (["tof"], "us")
    assert messages["small/d_spacing"][1]["signal"][0].shape == (8, 2048)


def test_a_published_ramp_has_its_sensors_unit_and_each_slices_charge(start_cluster, kafka):
    ramp = """name = "image"
        [[instrument.histogram]]
        name = "ramp"
        axes = [
          { sensor = "temperature", range = [0, 300], bins = 3 },
          { quantity = "tof", range = [0, 16667], bins = 2 },
        ]"""
    cluster = start_cluster(edit={'name = "image"': ramp} | SHARED_CLOCK)
    more = '[publish]\ntopic = "results"\nhistograms = ["ramp"]'
    file = bridge_file(cluster, kafka, "disorder_ms = 100\nidle_ms = 600000", True, more)
    bridge = start(cluster, file)
    wait_for(lambda: "Publishing" in bridge.errors(), "the publisher to start")
    for pulse, value in ((0, 50.0), (7, 250.0)):
        kafka.send("motion", f144("temperature", time_of(pulse), value))
    kafka.flush()
    Beam(kafka, timing=True).play(30)
    values = wait_for(lambda: len(found := kafka.read("results")) >= 2 and found, "two windows")
    variables = read_da00(values[1])[2]
    assert variables["sensor"][1:] == (["sensor"], "K")
    charges, axes, _ = variables["proton_charge"]
    assert (charges.tolist(), axes) == ([0.5, 0, 1], ["sensor"])


class FlakyGateway(http.server.BaseHTTPRequestHandler):
    """Passes requests on. Pictures get a 429, and then 503 for longer than a client's patience."""

    def do_GET(self):
        refusals, status, body = self.server.refusals, 200, b'{"error": "away"}'
        if "/histograms/" in self.path and (not refusals or refusals[-1] - refusals[0] < 17):
            status = 503 if refusals else 429
            refusals.append(time.monotonic())
        else:
            with contextlib.closing(http.client.HTTPConnection(self.server.behind)) as gateway:
                gateway.request("GET", self.path)
                answer = gateway.getresponse()
                status, body = answer.status, answer.read()
        with contextlib.suppress(ConnectionError):
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    def log_message(self, *_):
        pass


def test_an_outage_of_the_gateways_costs_the_publisher_no_window(cluster, kafka, request):
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), FlakyGateway)
    server.behind, server.refusals = urllib.parse.urlsplit(cluster.client["gateways"][0]).netloc, []
    threading.Thread(target=server.serve_forever, daemon=True).start()
    request.addfinalizer(server.server_close)
    request.addfinalizer(server.shutdown)
    client = cluster.directory / "flaky.toml"
    cluster.run("token", "create", "daq", "--administer", "small", "--output", client)
    ports = "|".join(url.rstrip("/").split(":")[-1] for url in cluster.client["gateways"])
    client.write_text(re.sub(rf"\b({ports})\b", str(server.server_port), client.read_text()))
    more = '[publish]\ntopic = "results"\nhistograms = ["monitor"]'
    file = bridge_file(cluster, kafka, "disorder_ms = 100\nidle_ms = 600000", True, more)
    bridge = start(cluster, file, "--cluster", client)
    wait_for(lambda: "Publishing" in bridge.errors(), "the publisher to start")
    Beam(kafka, timing=True).play(42)
    values = wait_for(lambda: len(found := kafka.read("results")) >= 3 and found, "three windows")
    assert [read_da00(value)[2]["first_pulse"][0] for value in values[:3]] == [1, 6, 12]
    assert server.refusals[-1] - server.refusals[0] >= 17


@pytest.mark.parametrize("restarted", [False, True])
def test_the_publisher_goes_on_past_frames_that_are_lost(start_cluster, kafka, restarted):
    """A gateway that has not restarted still has their summaries, but not their bins."""
    cluster = start_cluster("small", edit={"pulse_hz = 60": "pulse_hz = 60\nbarrier_pulses = 30"})
    file = cluster.directory / "publish.toml"
    file.write_text(
        f'brokers = "{kafka.brokers}"\n[publish]\ntopic = "results"\nhistograms = ["monitor"]'
    )
    bridge = cluster.spawn("bridge", "small", file)
    wait_for(lambda: "Publishing" in bridge.errors(), "the publisher to start")

    def trimmed():
        logs = [one for one in cluster.api("health")["processes"] if one["role"] == "log"]
        parts = [part for one in logs for part in one["parts"] if part["name"] == "small/frames"]
        return min((part["metrics"]["log_archived_entries"] for part in parts), default=0)

    with cluster.paused({"pid": bridge.pid}):
        cluster.generate(4, run=False)
        wait_for(lambda: trimmed() > 5, "the log to trim the first frames")
        for chunk in cluster.data.glob("archiver-*/streams/small/frames/*.entries"):
            chunk.unlink()
        for gateway in cluster.status("gateway") if restarted else []:
            cluster.signal(gateway, signal.SIGKILL)
            cluster.wait_for_death(gateway)
        cluster.generate(1, run=False)
    last = [one for one in cluster.frames() if one["complete"] and one["time_ns"]][-1]

    def published():
        return [int(read_da00(one)[2]["first_pulse"][0]) for one in kafka.read("results")]

    wait_for(lambda: last["first_pulse"] in published(), "the newest window")
    assert "not published" in bridge.errors()
    assert published() == sorted(set(published()))


def test_the_publisher_takes_up_a_replaced_token(cluster, kafka):
    client, new = cluster.directory / "daq.toml", cluster.directory / "new.toml"
    cluster.run("token", "create", "first", "--administer", "small", "--output", client)
    more = '[publish]\ntopic = "results"\nhistograms = ["monitor"]'
    file = bridge_file(cluster, kafka, "disorder_ms = 100\nidle_ms = 600000", True, more)
    bridge = start(cluster, file, "--cluster", client)
    wait_for(lambda: "Publishing" in bridge.errors(), "the publisher to start")
    cluster.run("token", "revoke", "first")
    wait_for(lambda: re.search("to publish: .*revoked", bridge.errors()), "a refusal")
    cluster.run("token", "create", "second", "--administer", "small", "--output", new)
    new.replace(client)
    Beam(kafka, timing=True).play(42)
    values = wait_for(lambda: len(found := kafka.read("results")) >= 3 and found, "three windows")
    assert [read_da00(value)[2]["first_pulse"][0] for value in values[:3]] == [1, 6, 12]


def test_a_missing_histogram_is_told_and_stops_nothing_else(cluster, kafka):
    cluster.run("histogram", "remove", "small", "d_spacing")
    wait_for(
        lambda: "d_spacing" not in [one["name"] for one in cluster.api("state")["histograms"]],
        "the removal",
    )
    more = '[publish]\ntopic = "results"\nhistograms = ["imag", "d_spacing", "monitor"]'
    file = bridge_file(cluster, kafka, "disorder_ms = 100\nidle_ms = 600000", True, more)
    bridge = start(cluster, file)
    wait_for(lambda: "Publishing" in bridge.errors(), "the publisher to start")
    assert re.search("no histogram 'imag' to publish.*did you mean 'image'", bridge.errors())
    assert "no histogram 'd_spacing' to publish" in bridge.errors()
    Beam(kafka, timing=True).play(42)
    values = wait_for(lambda: len(found := kafka.read("results")) >= 3 and found, "three windows")
    assert [read_da00(value)[2]["first_pulse"][0] for value in values[:3]] == [1, 6, 12]
    assert bridge.stop() == 0


def test_a_wrong_file_is_refused_with_its_line(cluster, kafka):
    for change, cause in [
        ({"more": 'x = "temperatur"'}, "bridge.toml:14: small has no monitor or sensor"),
        ({"settings": "disorder = 5"}, "did you mean 'disorder_ms'"),
        ({"more": '[[producer]]\nname = "efu"\nbanks = ["bank3"]'}, "small has no bank 'bank3'"),
        ({"more": '[[producer]]\nname = "efu"\ntopic = "motion"'}, "not among the topics of"),
        ({"more": "[librdkafka]\nno.such = 1"}, "no.such"),
    ]:
        refused = cluster.run("bridge", "small", bridge_file(cluster, kafka, **change), check=False)
        assert (refused.returncode, cause in refused.stderr) == (1, True), refused.stderr


def test_scram_is_refused_only_with_a_librdkafka_that_gets_it_wrong(cluster, kafka):
    sasl = {"security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "SCRAM-SHA-256"}
    sasl |= {"sasl.username": "ana", "sasl.password": "secret", "debug": "security"}
    more = "[librdkafka]\n" + "\n".join(f'{key} = "{value}"' for key, value in sasl.items())
    bridge = cluster.spawn("bridge", "small", bridge_file(cluster, kafka, more=more))
    said = r"SCRAM needs librdkafka 2\.6\.1 .* build's ([\d.]*\d)|Selected provider SCRAM"
    found = wait_for(lambda: re.search(said, bridge.errors()), "the bridge to choose")
    if build_setting("HALVARD_RDKAFKA"):
        assert not found[1]
    else:
        system = build_setting("rdkafka_VERSION")
        assert found[1] == (system if tuple(map(int, system.split("."))) < (2, 6, 1) else None)

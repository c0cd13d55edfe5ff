"""Commands that are large, that a gateway reads late, or whose answer is lost."""

import contextlib
import http.client
import json
import signal
import time
import urllib.parse

import halvard
import numpy as np
import pytest
from harness import wait_for
from harness.open_bugs import expect, open_bug
from harness.program import PATIENCE

PIXELS = 2048 * 2048
FACILITY = """[[instrument]]
name = "x"
pulse_hz = 60
processes = { workers = 1, nodes = 1 }
bank = [{ name = "a", width = 2048, height = 2048, first_id = 4000000000 }]
"""


def test_the_most_ranges_and_a_large_table_of_whole_doubles_are_taken(start_cluster):
    cluster = start_cluster(text=FACILITY)
    instrument = halvard.connect("x", cluster.client_file, patience=PATIENCE)
    ids = 4_000_000_000 + np.arange(PIXELS)
    instrument.set_mask(ids[: 2 * 65_536 : 2].tolist())
    instrument.load_calibration(ids, 5000 + np.random.default_rng(1).random(PIXELS))
    assert cluster.api("description")["version"] == 1
    assert len(cluster.api("state")["mask"]) == 65_536


def test_python_sends_a_large_table_once_to_a_gateway_that_takes_a_while(monkeypatch):
    waits = []

    def exchange(_self, _index, _target, _content, timeout, _into):
        waits.append(timeout)
        if timeout < 3:
            raise TimeoutError
        return 200, b"{}"

    monkeypatch.setattr(halvard._gateways.Gateways, "_exchange", exchange)
    halvard._gateways.Gateways(["http://a", "http://b"], "", "", 30).request("/", body="1" * 10**7)
    assert len(waits) == 1


def test_a_command_that_waited_at_a_paused_gateway_does_not_act_late(cluster):
    address = urllib.parse.urlsplit(cluster.client["gateways"][0]).netloc
    headers = {"Authorization": f"Bearer {cluster.client['token']}"}
    small = halvard.connect("small", cluster.client_file, patience=PATIENCE)
    run = small.start_run()
    with contextlib.closing(http.client.HTTPConnection(address, timeout=PATIENCE)) as slow:
        with cluster.paused(cluster.process("gateway", name="gateway-0")):
            stop = json.dumps({"command": "stop_run"})
            slow.request("POST", "/api/instruments/small/commands", stop, headers)
            # The pause is the fault. A much longer one outlasts the gateway's list of tokens too.
            time.sleep(1.2)
        assert slow.getresponse().status == 503
    assert small.stop_run(timeout=PATIENCE).id == run


@pytest.mark.parametrize("meanwhile", ["other commands", "a revocation"])
def test_a_command_that_acted_unheard_is_not_called_refused(cluster, monkeypatch, meanwhile):
    token = cluster.directory / "ana.toml"
    cluster.run("token", "create", "ana", "--steer", "small", "--output", token)
    ana = halvard.connect("small", token, patience=PATIENCE)
    ben = halvard.connect("small", cluster.client_file, patience=PATIENCE)
    exchange = ana._gateways._exchange

    def lose_the_answer(index, target, content, _timeout, into):
        answer = exchange(index, target, content, PATIENCE, into)
        if content is None or answer[0] != 200:
            return answer
        if meanwhile == "other commands":
            for _ in range(128):
                ben.set_veto_mask(1)
        elif not revoked:
            revoked.append(cluster.run("token", "revoke", "ana"))
        raise TimeoutError

    revoked = []
    monkeypatch.setattr(ana._gateways, "_exchange", lose_the_answer)
    with pytest.raises(halvard.UnavailableError, match="an earlier try may"):
        ana.start_run("hers")
    assert ben.stop_run(timeout=PATIENCE).title == "hers"


def test_a_command_without_a_ticket_acts_once_however_late_it_is_repeated(cluster):
    small = halvard.connect("small", cluster.client_file, patience=PATIENCE)
    start = {"command": "start_run", "id": 7}
    run = cluster.api("commands", start)["run"]
    small.stop_run(timeout=PATIENCE)
    for _ in range(128):
        small.set_veto_mask(1)
    for ingest in cluster.status("ingest"):
        cluster.signal(ingest, signal.SIGKILL)
    again = json.loads(small._gateways.request("/api/instruments/small/commands", body=start))
    assert again["run"] == run
    assert [one.id for one in small.runs()] == [run]


def test_a_repeat_gets_its_first_answer_though_its_geometry_has_gone(cluster):
    small = halvard.connect("small", cluster.client_file, patience=PATIENCE)
    axis = {"quantity": "d_spacing", "low": 0.5, "high": 2, "bins": 10}
    order = {"command": "set_histogram", "id": 7, "name": "d_spacing", "axis": axis}
    first = cluster.api("commands", order)
    small.remove_histogram("d_spacing")
    small.set_description({"place/bank1": {}})
    path = "/api/instruments/small/commands"
    assert json.loads(small._gateways.request(path, body=order)) == first
    with pytest.raises(halvard.RefusedError, match="needs the DIFC") as refusal:
        small._gateways.request(path, body=order | {"id": 8})
    assert refusal.value.status == 400


@pytest.mark.alone
@open_bug("calibration-stalls-frames", race=True)
def test_frames_stay_on_time_while_the_largest_calibration_is_loaded(start_cluster):
    side = 2896
    cluster = start_cluster(text=FACILITY.replace("2048", str(side)))
    cluster.start_generator(10 * PATIENCE, rate="50k", run=False, name="x")
    watch = cluster.watch(name="x")
    wait_for(watch.records, "a frame")
    instrument = halvard.connect("x", cluster.client_file, patience=PATIENCE)
    ids = 4_000_000_000 + np.arange(side * side)
    at = instrument.load_calibration(ids, np.full(ids.size, 5000.0))

    def is_calibrated(frame):
        return frame["complete"] and frame["first_pulse"] >= at

    frame = wait_for(lambda: next(filter(is_calibrated, watch.records()), None), "its first window")
    late = (frame["received_ns"] - frame["close_ns"]) / 1e9
    expect(late < 0.25, f"it came after {late:.2f} s")


@pytest.mark.needs(cores=2, disk=4)
def test_the_largest_calibration_is_loaded_in_mid_run_and_recounted(start_cluster):
    side = 2896
    spectrum = '{ name = "d", axis = "d_spacing", range = [0.1, 3], bins = 2000 }'
    text = FACILITY.replace("2048", str(side)).replace("000 }", "000, difc = [4000, 4100] }")
    cluster = start_cluster(text=f"{text}histogram = [{spectrum}]\n")
    generator = cluster.start_generator(10 * PATIENCE, rate="50k", run=False, name="x")
    watch = cluster.watch(name="x")
    wait_for(watch.records, "a frame")
    instrument = halvard.connect("x", cluster.client_file, patience=PATIENCE)
    instrument.start_run()
    ids = 4_000_000_000 + np.arange(side * side)
    at = instrument.load_calibration(ids, 5000.0 + np.arange(ids.size) // 10_000)

    def is_calibrated(frame):
        return frame["complete"] and frame["first_pulse"] >= at and frame["events"] > 0

    wait_for(lambda: any(map(is_calibrated, watch.records())), "its first window")
    run = instrument.stop_run(timeout=PATIENCE)
    assert generator.stop() == 0
    assert "exact" in cluster.run("recount", "x", "--run", run.id).stdout

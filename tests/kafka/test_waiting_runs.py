"""Kafka's starts while the runs that wait hold all that they may."""

import json
import re
import signal
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from harness import wait_for

from .beam import Beam, bridge_file, plan, said, start, wait_for_pulse


class StandInGateway(BaseHTTPRequestHandler):
    """It has only a state. A real one says `no_start` only once thousands of runs wait."""

    def do_GET(self):
        is_state = "/state" in self.path
        body = json.dumps(self.server.state if is_state else {"error": "not here"}).encode()
        self.server.asked += is_state
        self.send_response(200 if is_state else 404)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


@pytest.fixture
def gateway(cluster):
    with ThreadingHTTPServer(("127.0.0.1", 0), StandInGateway) as server:
        server.state, server.asked = {"no_start": "the runs wait"}, 0
        ports = "|".join(url.rpartition(":")[2] for url in cluster.client["gateways"])
        text = re.sub(rf"\b({ports})\b", str(server.server_port), cluster.client_file.read_text())
        server.file = cluster.directory / "bridges-client.toml"
        server.file.touch(0o600)
        server.file.write_text(text)
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize("crashes", [False, True])
def test_a_start_waits_for_room_and_its_run_is_then_whole(cluster, kafka, gateway, crashes):
    def let_it_hear():
        asked = gateway.asked
        wait_for(lambda: gateway.asked > asked + 1, "the bridge to ask again")

    options = (bridge_file(cluster, kafka, "disorder_ms = 100"), "--cluster", gateway.file)
    bridge, beam = start(cluster, *options), Beam(kafka)
    let_it_hear()
    plan(kafka, "first", 30, 50)
    plan(kafka, "second", 50, 90)
    beam.play(120)
    (held,) = wait_for(lambda: said(bridge, "held"), "the start to be held")
    assert held["cause"].endswith("since the runs wait")
    wait_for_pulse(cluster, 24)
    let_it_hear()
    assert max(frame["last_pulse"] for frame in cluster.frames()) <= 31
    assert len(cluster.api("runs")["runs"]) <= 1

    if crashes:
        bridge.stop(signal.SIGKILL)
        bridge = start(cluster, *options)
    gateway.state = {}
    beam.check(cluster, 1, 30, 50)
    beam.check(cluster, 2, 50, 90)
    assert not said(bridge, "late")

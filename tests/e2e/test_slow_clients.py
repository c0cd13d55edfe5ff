"""Answers that take long to make, or to read."""

import contextlib
import http.client
import http.server
import json
import re
import resource
import select
import socket
import threading
import time
import urllib.parse

import pytest
from halvard._gateways import Gateways
from harness.program import PATIENCE, wait_for


class Slow(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        time.sleep(5)
        with contextlib.suppress(OSError):
            self.send_response(200)
            self.send_header("Content-Length", "6")
            self.end_headers()
            self.wfile.write(b"counts")


@pytest.fixture
def slow_gateway():
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Slow) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def test_python_gets_a_slow_answer_among_many_gateways(slow_gateway):
    assert Gateways([slow_gateway] * 12, "", "", 10).request("/") == b"counts"


def test_a_command_gets_a_slow_answer_among_many_gateways(start_cluster, slow_gateway):
    cluster = start_cluster()
    token = cluster.directory / "ana.toml"
    cluster.run("token", "create", "ana", "--watch", "small", "--output", token)
    port = urllib.parse.urlsplit(slow_gateway).port
    ports = "".join(f"gateway-{index} = {port}\n" for index in range(12))
    text, replaced = re.subn(r"(?m)^(gateway-\d = \d+\n)+", ports, token.read_text())
    assert replaced == 1
    token.write_text(f"{text}\n[cluster]\ngateways = 12\n")
    assert cluster.run("histogram", "csv", "small", "image", "--cluster", token).stdout == "counts"


def test_a_download_that_is_read_steadily_is_not_cut_off(start_cluster):
    cluster = start_cluster(
        text="""[[instrument]]
name = "x"
pulse_hz = 60
processes = { workers = 1, nodes = 1 }
bank = [{ name = "a", width = 1024, height = 2048, first_id = 1 }]
histogram = [{ name = "image" }]
"""
    )
    whole = len(cluster.fetch("histograms/image", format="csv"))
    url = urllib.parse.urlsplit(cluster.client["gateways"][0])
    with socket.socket() as link:
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        link.settimeout(PATIENCE)
        link.connect((url.hostname, url.port))
        head = f"GET /api/instruments/x/histograms/image?format=csv HTTP/1.1\r\nHost: {url.netloc}"
        link.sendall(f"{head}\r\nConnection: close\r\n\r\n".encode())
        received = len(link.recv(1))
        # A gateway closes a connection that takes nothing for 60 s.
        slow_until = time.monotonic() + 65
        while piece := link.recv(32 << 10):
            received += len(piece)
            if time.monotonic() < slow_until:
                assert received < whole / 2
                time.sleep(0.25)
    assert received > whole


def test_costly_commands_hold_back_no_other_instrument(start_cluster):
    cluster = start_cluster(
        text="""[[instrument]]
name = "x"
pulse_hz = 60
processes = { workers = 1, nodes = 1 }
bank = [{ name = "a", width = 2, height = 1, first_id = 1 }]
[[instrument]]
name = "big"
pulse_hz = 60
moderator_distance = 20
processes = { workers = 1, nodes = 1 }
bank = [{ name = "a", width = 4096, height = 4000, first_id = 1, distance = 2, two_theta = [2, 9] }]
"""
    )
    gateway = Gateways(cluster.client["gateways"][:1], cluster.client["token"], "", PATIENCE)
    # It is out of reach, which takes a look at every pixel.
    axis = {"quantity": "d_spacing", "low": 0, "high": 1e5, "bins": 100}
    costly = json.dumps({"command": "set_histogram", "name": "d", "axis": axis})
    headers = {"Authorization": f"Bearer {cluster.client['token']}"}
    with contextlib.ExitStack() as stack:
        links = []
        for _ in range(95):
            link = http.client.HTTPConnection(cluster.client["gateways"][0].split("//")[1])
            stack.callback(link.close)
            link.request("POST", "/api/instruments/big/commands", costly, headers)
            links.append(link)
        assert links[0].getresponse().status == http.HTTPStatus.BAD_REQUEST
        gateway.ask(0, "/api/instruments/x/commands", {}, PATIENCE, {"command": "start_run"})
        answered, _, _ = select.select([link.sock for link in links[1:]], [], [], 0)
        assert len(answered) < 80


def test_one_token_cannot_take_the_connections_that_others_need(cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    greedy, other = (
        cluster.run("token", "create", name, "--watch", "small").stdout.strip()
        for name in ("greedy", "other")
    )
    url = urllib.parse.urlsplit(cluster.client["gateways"][0])
    with contextlib.ExitStack() as kept:

        def subscribe(token):
            """A WebSocket that stays open. Returns the first message."""
            link = kept.enter_context(socket.create_connection((url.hostname, url.port), PATIENCE))
            link.sendall(
                f"GET /api/instruments/small/live HTTP/1.1\r\nHost: {url.netloc}\r\n"
                "Connection: upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
                "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n".encode()
            )
            assert b" 101 " in link.recv(1000)
            message = json.dumps({"type": "subscribe", "token": token}).encode()
            link.sendall(bytes([0x81, 0x80 | len(message), 0, 0, 0, 0]) + message)
            return link.recv(1000)

        def status(token):
            with contextlib.closing(
                http.client.HTTPConnection(url.netloc, timeout=PATIENCE)
            ) as one:
                one.request("GET", "/api/cluster", headers={"Authorization": f"Bearer {token}"})
                return one.getresponse().status

        wait_for(lambda: status(greedy) == status(other) == 200, "the gateway to know the tokens")
        taken = next(n for n in range(4097) if b"its share" in subscribe(greedy))
        assert 2000 < taken <= 2048
        assert (status(greedy), status(other)) == (503, 200)
        assert b"its share" not in subscribe(other)
    wait_for(lambda: status(greedy) == 200, "its connections to be given back")

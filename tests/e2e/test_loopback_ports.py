"""Other users of the machine, who can listen on any loopback port that is free."""

import asyncio
import contextlib
import http.client
import json
import os
import re
import resource
import signal
import socket
import subprocess
import tomllib
import urllib.parse

import halvard
import pytest
import websockets
from halvard._gateways import Gateways
from harness.open_bugs import expect, open_bug
from harness.program import PATIENCE, wait_for

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")

NOBODY = 65534
TLS_HANDSHAKE = b"\x16"
# Passes a listener's calls on to a port, and prints all that it passes.
RELAY = """
import os, socket, sys, threading
def carry(source, sink):
    while data := source.recv(65536):
        os.write(1, data)
        sink.sendall(data)
    sink.shutdown(socket.SHUT_WR)
listener = socket.socket(fileno=int(sys.argv[1]))
listener.setblocking(True)
while True:
    ends = listener.accept()[0], socket.create_connection(("127.0.0.1", int(sys.argv[2])))
    for pair in (ends, ends[::-1]):
        threading.Thread(target=carry, args=pair).start()
"""


@contextlib.contextmanager
def as_another_user():
    os.seteuid(NOBODY)
    try:
        yield
    finally:
        os.seteuid(0)


def first_port(cluster):
    return urllib.parse.urlsplit(cluster.client["gateways"][0]).port


def anothers_listener(port, **options):
    with as_another_user():
        listener = socket.create_server(("127.0.0.1", port), **options)
    listener.settimeout(PATIENCE)
    return listener


def first_bytes(listener):
    """Of the next caller. A connection belongs to whoever accepts it."""
    with as_another_user():
        link, _ = listener.accept()
    with link:
        link.settimeout(PATIENCE)
        return link.recv(8192)


@pytest.mark.parametrize("command", [("run", "start"), ("watch",)])
def test_another_user_on_a_stopped_gateways_port_gets_no_token(cluster, command):
    cluster.stop()
    with anothers_listener(first_port(cluster)) as listener:
        cluster.spawn(*command, "small")
        heard = first_bytes(listener)
    assert heard.startswith(TLS_HANDSHAKE)
    assert cluster.client["token"].encode() not in heard


def test_python_gives_another_user_no_token(cluster):
    cluster.stop()
    with anothers_listener(first_port(cluster)) as listener:
        # Nobody accepts these calls until the caller has given up.
        for authority, sent in (("", b""), (cluster.client["authority"], TLS_HANDSHAKE)):
            gateways = Gateways(cluster.client["gateways"], cluster.client["token"], authority, 1)
            with pytest.raises(halvard.UnavailableError):
                gateways.ask(0, "/api/cluster", {}, 1)
            assert first_bytes(listener)[:1] == sent


def test_a_holder_steers_through_another_users_port_which_learns_no_token(cluster):
    file, heard = cluster.directory / "ana.toml", cluster.directory / "heard"
    cluster.run("token", "create", "ana", "--steer", "small", "--output", file)
    holder = tomllib.loads(file.read_text())["client"]
    with contextlib.ExitStack() as stack:
        output = stack.enter_context(heard.open("ab"))
        for url in holder["gateways"]:
            listener = stack.enter_context(anothers_listener(0))
            port, number = str(urllib.parse.urlsplit(url).port), listener.fileno()
            command = ["/usr/bin/python3", "-Ic", RELAY, str(number), port]
            relay = subprocess.Popen(command, user=NOBODY, pass_fds=[number], stdout=output)
            stack.enter_context(relay)
            stack.callback(relay.kill)
            file.write_text(
                re.sub(rf"\b{port}\b", str(listener.getsockname()[1]), file.read_text())
            )
        cluster.run("mask", "show", "small", "--cluster", file)
        by_commands = heard.stat().st_size
        Gateways.from_file(file, PATIENCE).request("/api/instruments/small/ticket")
    assert 0 < by_commands < heard.stat().st_size
    assert holder["token"].encode() not in heard.read_bytes()


def test_no_client_goes_through_a_proxy_that_the_environment_names(cluster, monkeypatch):
    with anothers_listener(0) as proxy:
        address = f"http://127.0.0.1:{proxy.getsockname()[1]}"
        named = {
            "http_proxy": address,
            "https_proxy": address,
            "all_proxy": address,
            "no_proxy": "",
        }
        for name, value in named.items():
            for spelling in (name, name.upper()):
                monkeypatch.setenv(spelling, value)
                monkeypatch.setitem(cluster.env, spelling, value)
        cluster.run("run", "start", "small")
        assert halvard.connect("small", cluster.client_file, patience=PATIENCE).orders()
        proxy.setblocking(False)
        with pytest.raises(BlockingIOError):
            proxy.accept()


def test_no_other_user_can_take_the_port_of_a_gateway_that_is_down(cluster):
    port, gateway = first_port(cluster), cluster.process("gateway", name="gateway-0")
    with cluster.paused({"pid": cluster.up.pid}):
        cluster.signal(gateway, signal.SIGKILL)
        cluster.wait_for_death(gateway)
        for options in ({}, {"reuse_port": True}):
            with pytest.raises(OSError, match="in use"):
                anothers_listener(port, **options)
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection(("127.0.0.1", port))
    cluster.wait_for_health()
    cluster.run("reload")
    assert first_port(cluster) == port


def test_another_user_needs_a_token_to_watch(cluster):
    port = first_port(cluster)
    token = cluster.run("token", "create", "ana", "--watch", "small").stdout.strip()

    def connect(user):
        with user():
            return socket.create_connection(("127.0.0.1", port), PATIENCE)

    def status(user, path, headers=None):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as link:
            link.sock = connect(user)
            link.request("GET", path, headers=headers or {})
            return link.getresponse().status

    async def first_message(user, **fields):
        url = f"ws://127.0.0.1:{port}/api/instruments/small/live"
        async with websockets.connect(url, sock=connect(user), max_queue=None) as link:
            await link.send(json.dumps({"type": "subscribe"} | fields))
            return json.loads(await link.recv())

    signed = {"Authorization": f"Bearer {token}"}
    wait_for(lambda: status(as_another_user, "/api/cluster", signed) == 200, "the token to work")
    assert status(contextlib.nullcontext, "/api/cluster") == 200
    for path in ("/api/cluster", "/api/instruments/small/runs", "/metrics"):
        assert status(as_another_user, path) == 401
    assert asyncio.run(first_message(as_another_user)).get("status") == 401
    assert asyncio.run(first_message(as_another_user, token=token)).get("status") != 401
    assert asyncio.run(first_message(contextlib.nullcontext)).get("status") != 401


def test_idle_connections_without_a_token_keep_no_holder_out(cluster):
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    address = ("127.0.0.1", first_port(cluster))
    with contextlib.ExitStack() as stack:
        with as_another_user():
            for _ in range(4200):
                stack.enter_context(socket.create_connection(address, PATIENCE))
        link = http.client.HTTPConnection(*address, timeout=PATIENCE)
        stack.callback(link.close)
        signed = {"Authorization": f"Bearer {cluster.client['token']}"}
        link.request("GET", "/api/cluster", headers=signed)
        assert link.getresponse().status == 200


@open_bug("loopback-port-gets-the-token")
def test_a_plain_http_client_gives_no_token_to_a_stopped_clusters_port(cluster):
    cluster.stop()
    token = cluster.client["token"]
    url = urllib.parse.urlsplit(cluster.client["gateways"][0])
    kind = http.client.HTTPSConnection if url.scheme == "https" else http.client.HTTPConnection
    with anothers_listener(url.port) as listener:
        page = kind(url.hostname, url.port, timeout=10)
        with contextlib.closing(page):
            # The listener answers no handshake.
            with contextlib.suppress(TimeoutError):
                page.request("GET", "/api/cluster", headers={"Authorization": f"Bearer {token}"})
            expect(token.encode() not in first_bytes(listener), "it got the token")

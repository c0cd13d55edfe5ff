"""Credentials, on one machine and on several hosts that are all this machine's loopback."""

import contextlib
import json
import os
import random
import resource
import signal
import socket
import ssl
import stat
import struct
import subprocess
import tomllib
import urllib.error
import urllib.request

import pytest
from harness import halvard, wait_for


@pytest.fixture(scope="module")
def shared(start_shared_cluster):
    return start_shared_cluster()


def make_token(cluster, name, *rights):
    """Returns the holder's client.toml."""
    file = cluster.directory / f"{name}.toml"
    cluster.run("token", "create", name, *rights, "--output", file)
    return file


def token_in(file):
    return tomllib.loads(file.read_text())["client"]["token"]


def with_token(file, token):
    changed = file.with_name("changed.toml")
    changed.write_text(file.read_text().replace(token_in(file), token))
    return changed


def generate(cluster, file, *options):
    arguments = ("--rate", "10k", "--seconds", 0.3, "--cluster", file, *options)
    return cluster.run("generate", cluster.name, *arguments, check=False)


def command_status(cluster, token, command):
    headers = {"Content-Type": "application/json"}
    if token:
        headers["Authorization"] = f"Bearer {token}"
    url = f"{cluster.client['gateways'][0]}/api/instruments/{cluster.name}/commands"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(
            urllib.request.Request(url, json.dumps(command).encode(), headers)
        ) as done:
            return done.status
    except urllib.error.HTTPError as error:
        return error.code


def connect(cluster, host, port, member=False):
    context = ssl.create_default_context(cadata=cluster.client["authority"])
    if member:
        context.load_cert_chain(cluster.client["certificate"], cluster.client["key"])
    return context.wrap_socket(socket.create_connection((host, port), 60), server_hostname=host)


def ask_for_report(link, address, token):
    """Greets a process and asks for its report. Returns the type and body of what comes back."""
    fields = [b"\xd9" + bytes([len(text)]) + text.encode() for text in ("test", address, token)]
    hello = b"\x93" + b"".join(fields)
    with link, link.makefile("rb") as replies:
        link.sendall(struct.pack("<IHH", len(hello), 3, 1) + hello)
        link.sendall(struct.pack("<IHH", 1, 1, 1) + b"\x90")
        size, kind, _ = struct.unpack("<IHH", replies.read(8))
        return kind, replies.read(size)


def test_an_ingest_refuses_missing_wrong_revoked_and_weak_tokens(shared):
    sender = make_token(shared, "sender", "--send", shared.name)
    watcher = make_token(shared, "watcher", "--watch", "*")
    assert generate(shared, sender).returncode == 0
    for file, options, cause in [
        (lambda: with_token(sender, ""), (), "a token is needed"),
        (lambda: with_token(sender, "guess"), (), "the token is wrong"),
        (lambda: watcher, (), "watcher may not"),
        (lambda: sender, ("--run",), "sender may not"),
    ]:
        refused = generate(shared, file(), *options)
        assert refused.returncode != 0
        assert cause in refused.stderr

    generator = shared.start_generator(600, "--cluster", sender, run=False)
    wait_for(generator.ledger, "the token holder's first pulse")
    shared.run("token", "revoke", "sender")
    assert generator.wait(check=False) != 0
    assert "revoked" in generator.errors()
    assert "revoked" in generate(shared, sender).stderr


def test_a_gateway_refuses_missing_wrong_revoked_and_weak_tokens(shared):
    steerer = token_in(make_token(shared, "steerer", "--steer", shared.name))
    feeder = token_in(make_token(shared, "feeder", "--send", "*", "--watch", "*"))
    steer = {"command": "set_veto_mask", "veto_mask": 3}
    assert command_status(shared, steerer, steer) == 200
    assert command_status(shared, None, steer) == 401
    assert command_status(shared, "guess", steer) == 401
    assert command_status(shared, feeder, steer) == 403
    assert command_status(shared, steerer, {"command": "close_source", "name": "bank1"}) == 403
    shared.run("token", "revoke", "steerer")
    wait_for(lambda: command_status(shared, steerer, steer) == 401, "the revocation to arrive")


def test_even_an_administrator_cannot_act_as_a_member(shared):
    file = make_token(shared, "admin", "--administer", "*")
    for command in (["status"], ["token", "list"], ["redeploy", shared.name], ["reload"], ["down"]):
        assert shared.run(*command, "--cluster", file, check=False).returncode == 1
    host, port = shared.client["ingests"][shared.name][0].split(":")
    _, reply = ask_for_report(connect(shared, host, int(port)), "small/ingest-0", token_in(file))
    assert b"only the cluster's own processes may send" in reply
    assert "admin administer:*" in shared.run("token", "list").stdout


def test_secrets_are_private_and_stay_out_of_logs(shared):
    file = make_token(shared, "private", "--watch", "*")
    for path in (
        file,
        shared.client_file,
        shared.data / "run",
        *shared.data.glob("credentials/**/*"),
    ):
        assert stat.S_IMODE(path.stat().st_mode) & 0o077 == 0, path
    said = shared.ready + "".join(log.read_text() for log in shared.directory.rglob("*.log"))
    said += "".join(" ".join(process.cmdline()) for process in shared.members())
    assert shared.client["token"] not in said
    assert token_in(file) not in said


def test_only_what_clients_talk_to_has_ports_and_only_on_loopback(shared):
    roles = {one["pid"]: one["role"] for one in shared.status()}
    listening = {
        (roles.get(process.pid), port.laddr.ip)
        for process in shared.members()
        for port in process.connections("inet")
        if port.status == "LISTEN"
    }
    assert listening == {(role, "127.0.0.1") for role in ("ingest", "log", "gateway")}


@pytest.mark.skipif(os.geteuid() != 0, reason="acting as another user needs root")
def test_another_user_cannot_open_the_sockets(shared):
    for directory in (shared.directory, shared.data):
        directory.chmod(0o755)
    script = "import socket, sys; socket.socket(socket.AF_UNIX).connect(sys.argv[1])"
    for name in ("log-0", "etcd-0:1", "up"):
        command = ["/usr/bin/python3", "-c", script, shared.data / "run" / name]
        subprocess.run(command, check=True)
        other = subprocess.run(command, user=65534, group=65534, capture_output=True, check=False)
        assert b"Permission denied" in other.stderr


def test_hosts_need_credentials_that_are_private(tmp_path):
    file = tmp_path / "facility.toml"
    halvard("init", file, "--hosts", "127.0.0.[1-3]")
    assert "Hosts: 3" in halvard("check", file).stdout
    said = halvard("check", file, "--rate", "20M", "--host-cores", "2").stdout
    assert "It needs 8 hosts of 2 cores, 10 Gbit/s and 500 MB/s, for their cores." in said
    up = ("up", file, "--data", tmp_path / "data", "--host", "127.0.0.1")
    key = tmp_path / "credentials" / "members" / "127.0.0.1.key"
    key.chmod(0o644)
    assert "other users have access" in halvard(*up, check=False).stderr
    key.with_suffix(".crt").unlink()
    assert "`halvard init` makes" in halvard(*up, check=False).stderr
    file.write_text(file.read_text().replace('credentials = "credentials"', ""))
    assert "only through TLS" in halvard(*up, check=False).stderr


@pytest.fixture
def hosts(start_cluster):
    """Five hosts, each with its own `halvard up`. The cluster's `data` is the fourth's."""
    cluster = start_cluster(up=False)
    # Addresses of its own keep its fixed ports apart from any other cluster's.
    stem = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}."
    cluster.config.unlink()
    halvard("init", cluster.config, "--hosts", f"{stem}[1-5]")
    text = cluster.config.read_text()
    cluster.config.write_text(text.replace("nodes = 4 }", "nodes = 4, mergers = 2 }"))
    cluster.name = "first"
    cluster.address = lambda number: f"{stem}{number}"
    cluster.start_host = lambda number: cluster.spawn(
        *("up", cluster.config, "--data", cluster.directory / f"host{number}"),
        *("--host", cluster.address(number)),
    )
    cluster.ups = {number: cluster.start_host(number) for number in (1, 2, 3, 5)}
    cluster.start("--host", cluster.address(4))
    cluster.process("root", state="leader")
    cluster.wait_for_health()
    yield cluster
    for up in cluster.ups.values():
        up.stop()


def test_on_several_hosts_every_role_takes_only_members(hosts):
    token = token_in(make_token(hosts, "admin", "--administer", "*"))
    placed = {one["name"]: one["host"] for one in hosts.status()}
    for address, port in [
        (f"up-{hosts.address(1)}", 7000),
        ("log-0", 7100),
        ("archiver-0", 7050),
        ("gateway-0", 7030),
        ("first/ingest-0", 7400),
        ("first/root-0", 7416),
        ("first/merger-0", 7420),
        ("first/node-00", 7500),
    ]:
        host = hosts.address(1) if port == 7000 else placed[address.removeprefix("first/")]
        assert ask_for_report(connect(hosts, host, port, member=True), address, "")[0] == 2
        for shown in ("", "guess", token):
            assert ask_for_report(connect(hosts, host, port), address, shown)[0] == 4, address

    for port in (7001, 7004):
        with connect(hosts, placed["etcd-0"], port, member=True) as etcd:
            etcd.sendall(b"GET /version HTTP/1.0\r\n\r\n")
            assert b"200 OK" in etcd.recv(4096)
        with pytest.raises(OSError), connect(hosts, placed["etcd-0"], port) as etcd:
            etcd.sendall(b"GET /version HTTP/1.0\r\n\r\n")
            etcd.recv(4096)


def test_a_run_on_several_hosts_is_exact_while_a_host_is_replaced(hosts):
    generator = hosts.start_generator(600, "--cluster", hosts.config)
    wait_for(generator.ledger, "the first acknowledged pulse")
    number = next(n for n in hosts.ups if hosts.status("etcd", host=hosts.address(n)))
    victim = hosts.address(number)
    lost = hosts.status(host=victim)
    assert {one["role"] for one in lost} >= {"etcd", "log", "archiver"}
    hosts.ups[number].stop(signal.SIGKILL)
    # Nodes go first, so that none starts a worker again.
    for process in sorted(lost, key=lambda one: one["role"] != "node"):
        hosts.signal(process, signal.SIGKILL)
    assert f"`halvard up` on {victim} is out of reach" in hosts.run("status").stdout

    listed = [hosts.address(n) for n in range(1, 7) if n != number]
    text = hosts.config.read_text()
    hosts.config.write_text(text.replace(f'"{hosts.address("[1-5]")}"', str(listed)))
    halvard("init", hosts.config)
    hosts.ups[6] = hosts.start_host(6)
    wait_for(lambda: (hosts.directory / "host6" / "run" / "up").exists(), "the new host")
    hosts.run("reload", "--all", "--cluster", hosts.config)
    wait_for(lambda: "Nothing is wrong" in hosts.run("status").stdout, "a healthy cluster")
    disks = {one["name"] for one in lost if one["role"] in ("log", "archiver")}
    assert disks <= {one["name"] for one in hosts.status(host=hosts.address(6))}
    assert len(hosts.status("etcd", state="running")) == 3

    assert generator.stop() == 0
    sent = sum(pulse["events"] for pulse in generator.ledger())
    assert hosts.audited_run(1)["exposure"]["events"] == sent
    hosts.run("recount", hosts.name, "--run", 1)


def test_idle_strangers_do_not_keep_a_source_out(shared):
    sender = make_token(shared, "latecomer", "--send", "*")
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with contextlib.ExitStack() as sockets:
        for address in shared.client["ingests"][shared.name]:
            host, port = address.split(":")
            idle = [
                sockets.enter_context(socket.create_connection((host, port), 60))
                for _ in range(1100)
            ]
            assert idle[0].recv(1) == b""
        assert generate(shared, sender).returncode == 0

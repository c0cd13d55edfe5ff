"""Gateways whose list of tokens is out of date."""

import contextlib
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import halvard
import pytest
from halvard._gateways import Gateways
from harness.program import PATIENCE, wait_for


def ask(cluster, token, path, body=None):
    """One try at the first gateway."""
    gateway = Gateways(cluster.client["gateways"][:1], token, "", PATIENCE)
    return gateway.ask(0, f"/api/instruments/small/{path}", {}, PATIENCE, body)


def create(cluster, name):
    return cluster.run("token", "create", name, "--steer", "small").stdout.strip()


def status_for(cluster, token):
    try:
        ask(cluster, token, "state")
    except halvard.UnavailableError:
        return 503
    except halvard.RefusedError as refusal:
        return refusal.status
    return 200


def test_a_gateway_that_wakes_takes_no_command_of_a_revoked_token(cluster):
    token = create(cluster, "ana")
    gateways = Gateways(cluster.client["gateways"][:1], token, "", PATIENCE)
    gateways.request("/api/instruments/small/ticket")
    body = {"command": "set_veto_mask", "veto_mask": 5}
    with ThreadPoolExecutor() as pool:
        with cluster.paused(cluster.process("gateway", name="gateway-0")):
            cluster.run("token", "revoke", "ana")
            time.sleep(3)
            asking = pool.submit(ask, cluster, token, "commands", body)
            time.sleep(1)
        with pytest.raises(halvard.HalvardError, match="revoked"):
            asking.result()
    assert cluster.api("state")["veto_mask"] != 5


def test_a_gateway_without_etcd_does_not_call_a_token_wrong_that_may_be_new(cluster):
    kept, revoked = create(cluster, "ana"), create(cluster, "bob")
    cluster.run("token", "revoke", "bob")
    verdict = partial(status_for, cluster)
    wait_for(lambda: (verdict("unknown"), verdict(revoked)) == (401, 401), "both to be refused")
    with cluster.paused(*cluster.status("etcd")):
        wait_for(lambda: verdict("unknown") == 503, "the gateway to doubt its list")
        assert (verdict(kept), verdict(revoked)) == (200, 401)


def test_commands_are_taken_throughout_an_outage_of_etcd(cluster):
    token = create(cluster, "ana")
    Gateways(cluster.client["gateways"][:1], token, "", PATIENCE).request(
        "/api/instruments/small/ticket"
    )
    with cluster.paused(*cluster.status("etcd")):
        end = time.monotonic() + 8
        while time.monotonic() < end:
            ask(cluster, token, "ticket")
            time.sleep(0.1)


def test_a_gateway_without_etcd_learns_of_tokens_from_the_others(cluster):
    revoked = create(cluster, "ana")
    wait_for(lambda: status_for(cluster, revoked) == 200, "the gateway to know the token")
    members = cluster.status("etcd")
    other = Gateways(cluster.client["gateways"][1:], revoked, "", PATIENCE)

    def another_knows():
        try:
            other.request("/api/cluster")
        except halvard.RefusedError:
            return True
        return False

    with contextlib.ExitStack() as outage:
        with cluster.paused(cluster.process("gateway", name="gateway-0")):
            new = create(cluster, "bob")
            cluster.run("token", "revoke", "ana")
            wait_for(another_knows, "another gateway to refuse the token")
            outage.enter_context(cluster.paused(*members))
        wait_for(lambda: status_for(cluster, revoked) == 401, "the revoked token to be refused")
        wait_for(lambda: status_for(cluster, new) == 200, "the new token to be taken")


def revoke_and_restore(cluster):
    """Leaves the cluster stopped. Returns the revoked token, and one that was kept."""
    token, kept = create(cluster, "ana"), create(cluster, "bob")
    cluster.stop()
    copy = cluster.directory / "copy"
    shutil.copytree(cluster.data, copy, ignore=shutil.ignore_patterns("run"))
    cluster.start().run("token", "revoke", "ana")
    cluster.stop()
    shutil.rmtree(cluster.data)
    copy.rename(cluster.data)
    return token, kept


def test_a_revoked_token_stays_revoked_on_machines_that_are_all_new(cluster, monkeypatch):
    token, kept = revoke_and_restore(cluster)
    monkeypatch.setitem(cluster.env, "XDG_STATE_HOME", str(cluster.directory / "new-machine"))
    for _ in range(2):
        cluster.start().says("halvard token confirm")
        assert [status_for(cluster, one) for one in (token, kept)] == [503, 503]
        cluster.stop()
    cluster.start().run("token", "revoke", "ana")
    cluster.run("token", "confirm")

    def kept_works():
        assert status_for(cluster, token) != 200
        return status_for(cluster, kept) == 200

    wait_for(kept_works, "the tokens to be confirmed")
    assert status_for(cluster, token) == 401
    cluster.stop()
    assert status_for(cluster.start(), kept) == 200


def test_a_source_keeps_its_batches_while_its_token_is_suspended(cluster, monkeypatch):
    holder = cluster.directory / "daq.toml"
    cluster.run("token", "create", "daq", "--send", "small", "--output", holder)
    cluster.stop()
    monkeypatch.setitem(cluster.env, "XDG_STATE_HOME", str(cluster.directory / "new-machine"))
    generator = cluster.start().start_generator(0.5, "--cluster", holder, run=False)
    logs = list((cluster.data / "logs").glob("*ingest*.log"))
    wait_for(lambda: any("suspended" in log.read_text() for log in logs), "a refusal")
    assert not generator.ledger()
    cluster.run("token", "confirm")
    generator.wait()
    assert generator.ledger()


def test_one_machine_that_has_stayed_vouches_for_the_tokens(loopback_hosts, monkeypatch):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe([1, 2, 3])
    hosts.start_all(1, 2, 3)
    token = create(cluster, "ana")
    cluster.stop()
    monkeypatch.setitem(cluster.env, "XDG_STATE_HOME", str(cluster.directory / "new-machine"))
    cluster.start("--host", f"{hosts.stem}9")
    wait_for(lambda: status_for(cluster, token) == 200, "the token to work")


def test_an_empty_host_does_not_vouch_for_the_tokens(loopback_hosts, monkeypatch):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe([1, 2, 3])
    hosts.start_all(1, 2, 3)
    token = create(cluster, "ana")
    for up in (cluster.up, *hosts.ups.values()):
        up.stop()
    shutil.rmtree(cluster.data)
    monkeypatch.setitem(cluster.env, "XDG_STATE_HOME", str(cluster.directory / "new-machine"))
    hosts.start_all(1, 2, 3)
    hosts.says("halvard token confirm")
    assert status_for(cluster, token) == 503
    cluster.run("token", "confirm")
    wait_for(lambda: status_for(cluster, token) == 200, "the token to work")


def test_a_revoked_token_stays_revoked_through_a_restore(cluster):
    token, kept = revoke_and_restore(cluster)
    gateways = Gateways(cluster.start().client["gateways"], token, "", PATIENCE)
    with pytest.raises(halvard.RefusedError, match="revoked"):
        gateways.request("/api/instruments/small/ticket")
    Gateways(cluster.client["gateways"], kept, "", PATIENCE).request(
        "/api/instruments/small/ticket"
    )
    wait_for(lambda: "ana" not in cluster.run("token", "list").stdout, "etcd to learn of it")

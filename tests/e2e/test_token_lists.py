"""Gateways whose list of tokens is out of date."""

import time
from concurrent.futures import ThreadPoolExecutor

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

    def verdict(token):
        try:
            ask(cluster, token, "state")
        except halvard.UnavailableError:
            return 503
        except halvard.RefusedError as refusal:
            return refusal.status
        return 200

    wait_for(lambda: (verdict("unknown"), verdict(revoked)) == (401, 401), "both to be refused")
    with cluster.paused(*cluster.status("etcd")):
        wait_for(lambda: verdict("unknown") == 503, "the gateway to doubt its list")
        assert (verdict(kept), verdict(revoked)) == (200, 401)

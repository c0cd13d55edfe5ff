"""The history of orders."""

import getpass
import json
import signal
import time
import urllib.error

import halvard
import pytest
from harness import wait_for


def test_every_order_is_listed_once_in_pages_and_outlasts_the_ingests(cluster):
    def listed(*options):
        return json.loads(cluster.run("orders", "list", "small", "--json", *options).stdout)

    assert listed() == {"orders": [], "older": None, "lost": False}
    began = time.time_ns()
    ledger = cluster.generate(0.5, "--title", "two\nlines")
    cluster.audited_run(1)
    mask = {"command": "set_mask", "id": 7, "mask": [[2 * n, 2 * n] for n in range(1, 11)]}
    masked = cluster.api("commands", mask)
    for ingest in cluster.status("ingest"):
        cluster.signal(ingest, signal.SIGKILL)
    assert cluster.api("commands", mask) == masked
    assert cluster.run("histogram", "remove", "small", "nothing", check=False).returncode != 0
    cluster.run("histogram", "remove", "small", "d_spacing")
    cluster.run("mask", "veto", "small", "0x3")
    for _ in range(2):
        cluster.api("commands", {"command": "close_source", "id": 8, "name": "bank1"})
    cluster.run("source", "close", "small", "timing")
    cluster.run("archive", "delete", "small", "--run", 1, "--yes")
    cluster.run("timing", "restart", "small")

    orders = listed()["orders"]
    assert [(order["command"], order["detail"], order["run"]) for order in orders[::-1]] == [
        ("start_run", "two\nlines", 1),
        ("stop_run", "", 1),
        ("set_mask", "2, 4, 6, 8, 10, 12, 14, 16 and 2 more", None),
        ("remove_histogram", "d_spacing", None),
        ("set_veto_mask", "0x3", None),
        ("close_source", "bank1", None),
        ("close_source", "timing", None),
        ("delete_events", "", 1),
        ("restart_timing", "", None),
    ]
    assert (orders[-1]["at"], orders[-3]["at"]) == (ledger[0]["pulse"], masked["at"])
    assert orders[-1]["by"] == cluster.api("runs/1")["started_by"]
    assert orders[1]["by"] == getpass.getuser()
    assert all(order["by"] and began < order["time_ns"] < time.time_ns() for order in orders)

    first = listed("--limit", 4)
    assert first["orders"] == orders[:4]
    assert listed("--from", first["older"]) == {"orders": orders[4:], "older": None, "lost": False}
    assert len(cluster.run("orders", "list", "small").stdout.splitlines()) == len(orders)
    with pytest.raises(urllib.error.HTTPError, match="400"):
        cluster.api("orders", **{"from": 0})
    instrument = halvard.connect("small", cluster.client_file)
    assert instrument.orders(limit=None) == orders
    assert instrument.orders(limit=2) == orders[:2]


def commands_listed(cluster):
    orders = halvard.connect("small", cluster.client_file).orders(limit=None)
    return [order["command"] for order in orders]


@pytest.mark.parametrize("ticket", [True, False])
def test_a_late_repeat_of_closing_a_source_is_listed_once(cluster, ticket):
    close = {"command": "close_source", "name": "bank1", "id": 77}
    close |= cluster.api("ticket", source="bank1") if ticket else {}
    cluster.api("commands", close)

    def taken(command):
        try:
            return cluster.api("commands", command)
        except urllib.error.HTTPError as error:
            if error.code != 429:
                raise
            return None

    for mask in range(135):
        veto = {"command": "set_veto_mask", "veto_mask": mask}
        wait_for(lambda veto=veto: taken(veto), "the gateway to take a command")
    wait_for(lambda: taken(close), "the gateway to take the repeat")
    assert commands_listed(cluster).count("close_source") == 1


def test_a_deletion_while_no_ingest_answers_is_listed(cluster):
    cluster.generate(0.3)
    cluster.audited_run(1)
    ingests = cluster.status("ingest")
    with cluster.paused({"pid": cluster.up.pid}):
        for ingest in ingests:
            cluster.signal(ingest, signal.SIGKILL)
            cluster.wait_for_death(ingest)
        cluster.run("archive", "delete", "small", "--run", 1, "--yes", check=False)
    cluster.wait_for_health()
    wait_for(lambda: "deleted" in cluster.run("run", "list", "small").stdout, "the deletion")
    wait_for(lambda: "delete_events" in commands_listed(cluster), "the order")

    def commands_taken():
        ingests = cluster.status("ingest", metrics=True)
        return sum(one["metrics"]["commands_total"] for one in ingests)

    before = commands_taken()
    for archiver in cluster.status("archiver"):
        cluster.signal(archiver, signal.SIGKILL)
    wait_for(lambda: commands_taken() > before, "an archiver to send its note again")
    assert commands_listed(cluster).count("delete_events") == 1

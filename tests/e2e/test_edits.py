"""Edits of the facility file: when they take effect, and what they leave alone."""

import halvard
import numpy as np
from halvard.source import Source
from harness import wait_for
from harness.program import PATIENCE

PIXELS = 128 * 64


def edit(cluster, old, new):
    text = cluster.config.read_text()
    assert old in text
    cluster.config.write_text(text.replace(old, new))


def angles(cluster):
    parts = cluster.api("description")["parts"]
    return [parts.get(f"place/bank{number}", {}).get("two_theta") for number in (1, 2)]


def pass_pulse(cluster, pulse):
    options = {"program": cluster.program, "follow_timing": False, "timeout": PATIENCE}
    with Source("small", "timing", cluster.client_file, **options) as timing:
        timing.send_pulse(pulse, charge_uah=0.01, jump=True)


def test_a_planned_edit_and_a_later_one_each_change_their_own_part_at_their_own_pulse(cluster):
    edit(cluster, "[40, 85]", "[45, 90]")
    cluster.run("reload", "--at", 900)
    edit(cluster, "[-90, -130]", "[-95, -135]")
    cluster.run("reload")
    assert angles(cluster) == [None, [-95, -135]]
    pass_pulse(cluster, 900)
    assert angles(cluster) == [[45, 90], [-95, -135]]


def test_editing_a_part_again_withdraws_its_planned_edit(cluster):
    edit(cluster, "[40, 85]", "[45, 90]")
    cluster.run("reload", "--at", 900)
    edit(cluster, "[45, 90]", "[46, 90]")
    cluster.run("reload")
    pass_pulse(cluster, 900)
    assert angles(cluster) == [[46, 90], None]


def test_a_table_counts_by_a_banks_values_and_not_by_its_bytes(start_cluster):
    cluster = start_cluster()
    table = cluster.directory / "difc.csv"

    def reload_table(second, end="\n", *options):
        rows = [f"{pixel},{3000 if pixel < 10000 else second}" for pixel in range(1, 20000)]
        table.write_bytes(end.join(["id,difc", *rows, ""]).encode())
        cluster.run("reload", *options)
        return cluster.api("description")

    for bank in ("bank1", "bank2"):
        edit(cluster, f'name = "{bank}"', f'name = "{bank}"\ndifc_file = "difc.csv"')
    reload_table(3000)
    small = halvard.connect("small", cluster.client_file)
    small.load_calibration(1 + np.arange(PIXELS), np.full(PIXELS, 3100.0))
    calibrated = cluster.api("description")
    assert reload_table(3000, "\r\n") == calibrated
    edited = reload_table(3200)["parts"]
    assert edited["calibration/bank1"] == calibrated["parts"]["calibration/bank1"]
    assert edited["calibration/bank2"] != calibrated["parts"]["calibration/bank2"]

    # Putting a planned table back withdraws the plan, and does nothing else.
    small.load_calibration(10001 + np.arange(PIXELS), np.full(PIXELS, 3300.0))
    calibrated = cluster.api("description")
    reload_table(3400, "\n", "--at", 900)
    assert reload_table(3200, "\r\n") == calibrated
    pass_pulse(cluster, 900)
    assert cluster.api("description") == calibrated


def test_a_reload_that_puts_an_axis_out_of_reach_is_refused(cluster):
    edit(cluster, "moderator_distance = ", "moderator_distance = 9")
    assert "out of reach" in cluster.run("reload", check=False).stderr
    assert cluster.api("description")["version"] == 0


def test_a_host_that_starts_beside_others_changes_no_description(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe([9], fronts=[9, 4])
    hosts.start_all(4)
    cluster.roll_call()
    own = cluster.directory / "host4.toml"

    def restart_with_the_file():
        own.write_text(cluster.config.read_text())
        hosts.ups[4].stop()
        hosts.ups[4] = hosts.start(4, own)

    edit(cluster, "[40, 85]", "[41, 85]")
    restart_with_the_file()
    hosts.says("its edit of place/bank1 waits for `halvard reload`")
    assert angles(cluster) == [None, None]

    cluster.run("reload", "--at", 900)
    wait_for(lambda: "not in force" not in cluster.run("status").stdout, "the hosts to agree")
    assert angles(cluster) == [None, None]
    pass_pulse(cluster, 900)

    edit(cluster, "[41, 85]", "[42, 85]")
    cluster.run("reload")
    hosts.ups[4].stop()
    hosts.ups[4] = hosts.start(4, own)
    hosts.says("a newer file has changed place/bank1")
    assert "a newer file" in cluster.run("reload", "--all", check=False).stderr
    assert angles(cluster) == [[42, 85], None]


def test_a_host_is_added_by_a_file_that_also_moves_a_bank(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe([9])
    hosts.start_all()
    hosts.describe([9], fronts=[9, 4])
    edit(cluster, "[40, 85]", "[41, 85]")
    hosts.ups[4] = hosts.start(4)
    wait_for(lambda: (hosts.data(4) / "run").exists(), "the new host")
    wait_for(lambda: cluster.run("reload", "--all", check=False).returncode == 0, "the reload")
    assert angles(cluster) == [[41, 85], None]
    cluster.check_run(1, cluster.generate(0.5))
    assert "another description" not in cluster.run("status").stdout


def test_workers_are_added_by_a_file_that_also_moves_a_bank(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe([9], fronts=[4, 9])
    hosts.start_all(4)
    generator = cluster.start_generator(600)
    wait_for(generator.ledger, "pulses")
    edit(cluster, "workers = 4, nodes = 2", "workers = 8, nodes = 4")
    edit(cluster, "[40, 85]", "[41, 85]")
    # The ingests are on the host that still has the old file.
    cluster.run("reload", "--cluster", hosts.data(4) / "client.toml")
    wait_for(lambda: angles(cluster) == [[41, 85], None], "the bank to move")
    assert "another description" not in cluster.run("status").stdout
    cluster.run("reload", "--all")
    assert generator.stop() == 0
    cluster.check_run(1, generator.ledger())


def test_a_long_instrument_that_a_release_took_starts_after_an_edit(start_cluster):
    origin = 'times_from = "own_pulse"'
    long = {"moderator_distance = 8": f"{origin}\nmoderator_distance = 60"}
    cluster = start_cluster(
        edit=long | {"pulse_hz = 60": "pulse_hz = 60\nlongest_flight_time_ms = 60"}
    )
    cluster.stop()
    # Releases did not ask for that key.
    for file in (cluster.config, cluster.client_file, cluster.data / "instruments" / "small.toml"):
        lines = file.read_text().splitlines(keepends=True)
        file.write_text("".join(line for line in lines if not line.startswith("times_from")))
    edit(cluster, "[40, 85]", "[41, 85]")
    cluster.start().check_run(1, cluster.generate(0.5))
    assert angles(cluster) == [[41, 85], None]
    cluster.run("check", cluster.config, "--cluster", cluster.client_file)
    anew = cluster.run("up", cluster.config, "--data", cluster.directory / "new", check=False)
    assert "must say what its times count from" in anew.stderr

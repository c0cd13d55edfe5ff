"""Mishaps that must not stop an instrument for good, and commands that must be seen at once."""

import urllib.error

import h5py
import numpy as np
import pytest
from halvard.source import Source
from harness import wait_for

AXIS = {"quantity": "tof", "low": 0, "high": 16000, "bins": 100}
ONE_SHARE = """[[instrument]]
name = "small"
pulse_hz = 60
processes = { workers = 1, nodes = 1, mergers = 0 }
bank = [{ name = "bank1", width = 32, height = 32, first_id = 0 }]
"""


def order(cluster, command, **fields):
    return cluster.api("commands", {"command": command} | fields)


def test_runs_keep_their_own_pulse_ids_across_a_restart_of_timing(cluster, tmp_path):
    before = cluster.generate(1)
    cluster.run("timing", "restart", "small")
    after = cluster.generate(1, "--first-pulse", 6)
    assert after[0]["pulse"] == 6
    cluster.stop()
    cluster.start()

    for era, ledger in enumerate([before, after]):
        cluster.check_run(era + 1, ledger)
        first, last = ledger[0]["pulse"], ledger[-1]["pulse"]
        _, header = cluster.bins("image", f"pulses:{first}-{last}", era=era)
        assert (header["era"], header["first_pulse"], header["last_pulse"]) == (era, first, last)
        assert header["exposure"]["events"] == sum(line["events"] for line in ledger)
    assert cluster.bins("image", "since:12")[1]["first_pulse"] == 12
    _, across = cluster.bins("image", f"since:{before[0]['pulse']}", era=0)
    assert (across["era"], across["last_era"], across["last_pulse"]) == (0, 1, after[-1]["pulse"])
    assert cluster.api("state")["era"] == 1

    cluster.run("export", "small", "--run", 2, "--output", tmp_path / "run.nxs")
    numbers = {}
    with h5py.File(tmp_path / "run.nxs") as file:
        file.visititems(lambda name, item: numbers.update({name: item}))
        ids = [np.max(item) for name, item in numbers.items() if name.endswith("_pulse")]
    assert ids
    assert max(ids) <= after[-1]["pulse"] + 1


def test_a_window_larger_than_any_message_is_counted(start_cluster):
    cluster = start_cluster(text=ONE_SHARE)
    options = {"cluster": cluster.client_file, "program": cluster.program}
    dice, size, batches = np.random.default_rng(1), 4_000_000, 20
    pixels = dice.integers(0, 1024, size, np.uint32)
    times = dice.integers(-(2**31), 2**31, size, np.int32)
    with (
        Source("small", "bank1", **options) as bank,
        Source("small", "timing", **options) as timing,
    ):
        order(cluster, "start_run", at=0, preset={"seconds": 0.1})
        # At least 3.5 bytes an event, with no pulse closed until the last.
        for batch in range(batches):
            bank.send_events(batch % 6, pixels, times)
        bank.close_through(5)
        for pulse in range(6):
            timing.send_pulse(pulse, charge_uah=1)
    run = cluster.audited_run(1)
    assert (run["audit"], run["exposure"]["events"]) == ("equal", size * batches)
    assert np.array_equal(cluster.bins("image", "run:1")[0], batches * np.bincount(pixels))


@pytest.mark.parametrize("beam", ["on", "off"])
def test_a_client_sees_its_own_commands(cluster, beam):
    cluster.generate(0.5)
    if beam == "on":
        cluster.start_generator(600, run=False)
        wait_for(lambda: cluster.api("state")["live"], "frames")
    for turn in range(5):
        run = order(cluster, "start_run")["run"]
        assert cluster.bins("image", "run")[1]["run"] == run
        assert cluster.api("state")["run"]["id"] == run

        binning = order(cluster, "set_histogram", name="new", axis=AXIS | {"bins": 10 + turn})
        for span in "run", "window":
            assert cluster.bins("new", span)[1]["histogram"]["id"] == binning["histogram"]

        version = cluster.api("state")["mask_version"]
        order(cluster, "set_mask", mask=[[1, 1 + turn]], if_version=version)
        assert cluster.api("state")["mask"] == [[1, 1 + turn]]
        with pytest.raises(urllib.error.HTTPError, match="409"):
            order(cluster, "set_mask", mask=[], if_version=version)

        stop = order(cluster, "stop_run")
        assert cluster.api(f"runs/{run}")["last_pulse"] == stop["at"] - 1

    order(cluster, "set_mask", mask=[], at=2**52)
    assert [change["at"] for change in cluster.api("state")["pending"]] == [2**52]
    assert f"ordered for pulse {2**52}" in cluster.run("mask", "show", "small").stdout

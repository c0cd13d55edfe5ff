"""Sources that are ahead have taken all the room that a late one needs."""

import itertools
import os
import signal
import subprocess
import sys
import time

import halvard
import numpy as np
import pytest
from harness.open_bugs import expect, open_bug
from harness.program import PATIENCE, PROGRAM, wait_for

pytestmark = pytest.mark.needs(disk=4)

SMALL_DISKS = {
    "[[instrument]]": "[cluster]\nlog_limit_gb = 0.03\narchive_limit_gb = 0.03\n[[instrument]]",
    "pulse_hz = 60": "pulse_hz = 60\nbarrier_pulses = 30",
}


@pytest.mark.parametrize(
    ("in_a_run", "killed"),
    [
        pytest.param(True, True, marks=open_bug("full-disks-behind-a-silent-source", race=True)),
        (True, False),
        (False, True),
    ],
)
def test_disks_that_fill_while_a_source_is_away_are_freed_for_its_backlog(
    start_cluster, monkeypatch, in_a_run, killed
):
    monkeypatch.setenv("HALVARD", str(PROGRAM))
    cluster = start_cluster("small", edit=SMALL_DISKS)
    first, pulses = 6_000_000, 600
    draw = np.random.default_rng(1)
    pixels = draw.integers(1, 8193, 50_000, np.uint32)
    tofs = draw.integers(0, 16_000_000, 50_000, np.int32)
    timing, bank, monitor = (
        halvard.Source("small", name, str(cluster.client_file), timeout=PATIENCE)
        for name in ("timing", "bank1", "monitor")
    )

    def play(begin, end, source, *events):
        for pulse in range(begin, end):
            if source is bank:
                timing.send_pulse(pulse, charge_uah=1)
                time.sleep(0.005)
            source.send_events(pulse, *events, last=True)

    def is_stuck(source):
        before = source.saved_events
        time.sleep(2)
        full = "archive is full" in cluster.run("status", check=False).stdout
        return full and "full" in source.trouble() and source.saved_events == before

    def delete(*what):
        cluster.run("archive", "delete", "small", *what, "--yes")

    play(first - 6, first, bank, pixels[:1], tofs[:1])
    play(first - 6, first, monitor, None, tofs[:1])
    for source in (timing, bank, monitor):
        source.flush(PATIENCE)
    if in_a_run:
        cluster.api("commands", {"command": "start_run", "at": first})
        cluster.api("commands", {"command": "stop_run", "at": first + pulses})
    play(first, first + pulses, bank, pixels, tofs)
    wait_for(lambda: is_stuck(bank), "the disks to fill")
    play(first, first + pulses, monitor, None, tofs[:4000])
    wait_for(lambda: is_stuck(monitor), "the monitor to be held back")
    # Their successors must need none of what is deleted.
    for role in ("worker", "root") if killed else ():
        for process in cluster.status(role):
            cluster.signal(process, signal.SIGKILL)

    def saved_all():
        delete("--outside-runs")
        return (bank.saved_events, monitor.saved_events) == (6 + pulses * 50_000, 6 + pulses * 4000)

    if in_a_run:
        delete("--run", 1)
        # The new workers may not have rebuilt their own totals before the events went.
        assert cluster.audited_run(1)["audit"] in ["equal", *["impossible"] * killed]
        assert cluster.bins("image", "run:1")[0].sum() == pulses * 50_000
        assert cluster.bins("monitor", "run:1")[0].sum() == pulses * 4000
    wait_for(saved_all, "both backlogs")
    for source in (bank, monitor, timing):
        source.close()
    expect(not in_a_run or cluster.audited_run(1)["audit"] == "equal", "the audit is impossible")


def test_a_backlog_after_a_stopped_run_does_not_take_the_freed_room_again(start_cluster):
    cluster = start_cluster("small", edit=SMALL_DISKS)
    first, in_run, pulses = 6_000_000, 12, 600
    draw = np.random.default_rng(1)
    pixels = draw.integers(1, 8193, 50_000, np.uint32)
    tofs = draw.integers(0, 16_000_000, 50_000, np.int32)
    timing, bank, monitor = (
        halvard.Source("small", name, cluster.client_file, program=PROGRAM, timeout=PATIENCE)
        for name in ("timing", "bank1", "monitor")
    )
    for pulse in range(first - 6, first):
        timing.send_pulse(pulse, charge_uah=1)
        bank.send_events(pulse, pixels[:1], tofs[:1], last=True)
        monitor.send_events(pulse, None, tofs[:1], last=True)
    for source in (timing, bank, monitor):
        source.flush(PATIENCE)
    cluster.api("commands", {"command": "start_run", "at": first})
    cluster.api("commands", {"command": "stop_run", "at": first + in_run})
    for pulse in range(first, first + pulses):
        timing.send_pulse(pulse, charge_uah=1)
        time.sleep(0.005)
        bank.send_events(pulse, pixels, tofs, last=True)
    timing.flush(PATIENCE)
    wait_for(lambda: "archive is full" in cluster.run("status", check=False).stdout, "full disks")
    wait_for(lambda: "full" in bank.trouble(), "the bank to be held back")

    # The bank's backlog would fill the disks several times, and the monitor comes only after it.
    deletion = cluster.spawn("archive", "delete", "small", "--outside-runs", "--yes")
    backlog = 6 + pulses * 50_000
    wait_for(lambda: bank.saved_events == backlog or not deletion.running(), "the backlog")
    assert bank.saved_events == backlog
    for pulse in range(first, first + in_run):
        monitor.send_events(pulse, None, tofs[:4000], last=True)
    assert cluster.audited_run(1)["audit"] == "equal"
    assert deletion.wait() == 0
    assert cluster.bins("image", "run:1")[0].sum() == in_run * 50_000
    assert cluster.bins("monitor", "run:1")[0].sum() == in_run * 4000
    for source in (bank, monitor, timing):
        source.close()


def test_the_room_that_deleting_a_stopped_run_frees_goes_to_the_rest_of_it(start_cluster):
    cluster = start_cluster("small", edit=SMALL_DISKS)
    first, in_run, pulses = 6_000_000, 350, 700
    draw = np.random.default_rng(1)
    pixels = draw.integers(1, 8193, 50_000, np.uint32)
    tofs = draw.integers(0, 16_000_000, 50_000, np.int32)
    timing, bank, monitor = (
        halvard.Source("small", name, cluster.client_file, program=PROGRAM, timeout=PATIENCE)
        for name in ("timing", "bank1", "monitor")
    )
    for pulse in range(first - 6, first):
        timing.send_pulse(pulse, charge_uah=1)
        bank.send_events(pulse, pixels[:1], tofs[:1], last=True)
        monitor.send_events(pulse, None, tofs[:1], last=True)
    for source in (timing, bank, monitor):
        source.flush(PATIENCE)
    cluster.api("commands", {"command": "start_run", "at": first})
    cluster.api("commands", {"command": "stop_run", "at": first + in_run})
    for pulse in range(first, first + pulses):
        timing.send_pulse(pulse, charge_uah=1)
        time.sleep(0.005)
        bank.send_events(pulse, pixels, tofs, last=True)
    timing.flush(PATIENCE)
    wait_for(lambda: "archive is full" in cluster.run("status", check=False).stdout, "full disks")

    deletion = cluster.spawn("archive", "delete", "small", "--run", 1, "--yes")
    wait_for(lambda: "stopped run" in bank.trouble() or not deletion.running(), "the bank to yield")
    for pulse in range(first, first + in_run):
        monitor.send_events(pulse, None, tofs[:20_000], last=True)
    assert deletion.wait() == 0
    assert cluster.audited_run(1)["audit"] == "equal"
    assert cluster.bins("image", "run:1")[0].sum() == in_run * 50_000
    assert cluster.bins("monitor", "run:1")[0].sum() == in_run * 20_000

    def saved_all():
        cluster.run("archive", "delete", "small", "--outside-runs", "--yes")
        return bank.saved_events == 6 + pulses * 50_000

    wait_for(saved_all, "the bank's backlog")
    for source in (bank, monitor, timing):
        source.close()


def test_no_room_is_kept_for_a_source_that_is_away(start_cluster):
    limit = {"[[instrument]]": "[cluster]\narchive_limit_gb = 0.03\n[[instrument]]"}
    cluster = start_cluster("small", edit=SMALL_DISKS | limit)
    first, in_run = 6_000_000, 350
    draw = np.random.default_rng(1)
    pixels = draw.integers(1, 8193, 50_000, np.uint32)
    tofs = draw.integers(0, 16_000_000, 50_000, np.int32)
    timing, bank = (
        halvard.Source("small", name, cluster.client_file, program=PROGRAM, timeout=PATIENCE)
        for name in ("timing", "bank1")
    )

    def play(begin, end, events):
        for pulse in range(begin, end):
            timing.send_pulse(pulse, charge_uah=1)
            time.sleep(0.005)
            bank.send_events(pulse, pixels[:events], tofs[:events], last=True)
        for source in (timing, bank):
            source.flush(PATIENCE)

    play(first - 12, first - 6, 1)
    dies = f"""import halvard, os
monitor = halvard.Source("small", "monitor", "{cluster.client_file}", program="{PROGRAM}")
monitor.send_events({first - 3}, None, [5], last=True)
monitor.flush({PATIENCE})
os._exit(0)"""
    paths = {"PYTHONPATH": os.pathsep.join(sys.path)}
    subprocess.run([sys.executable, "-c", dies], check=True, env=os.environ | paths)
    cluster.api("commands", {"command": "start_run", "at": first})
    cluster.api("commands", {"command": "stop_run", "at": first + in_run})
    play(first - 6, first + in_run + 6, 50_000)
    wait_for(lambda: "archive is full" in cluster.run("status", check=False).stdout, "full disks")

    deletion = cluster.spawn("archive", "delete", "small", "--run", 1, "--yes")
    wait_for(lambda: any(cluster.data.glob("archiver-?/runs/small/deletions")), "the deletion")
    play(first + in_run + 6, first + in_run + 66, 1)
    assert deletion.running(), "the bank was held back until the command gave up"
    assert cluster.api("runs/1")["state"] == "stopping"
    for source in (bank, timing):
        source.close()


@pytest.mark.parametrize("restarted", [False, True], ids=["at once", "after a restart"])
def test_one_deletion_makes_room_though_the_backlog_comes_with_a_pause(start_cluster, restarted):
    cluster = start_cluster("small", edit=SMALL_DISKS)
    first, in_run, half = 6_000_000, 12, 400
    draw = np.random.default_rng(1)
    pixels = draw.integers(1, 8193, 50_000, np.uint32)
    tofs = draw.integers(0, 16_000_000, 50_000, np.int32)
    timing, bank, monitor = (
        halvard.Source("small", name, cluster.client_file, program=PROGRAM, timeout=PATIENCE)
        for name in ("timing", "bank1", "monitor")
    )
    for pulse in range(first - 6, first):
        timing.send_pulse(pulse, charge_uah=1)
        bank.send_events(pulse, pixels[:1], tofs[:1], last=True)
        monitor.send_events(pulse, None, tofs[:1], last=True)
    for source in (timing, bank, monitor):
        source.flush(PATIENCE)
    cluster.api("commands", {"command": "start_run", "at": first})
    cluster.api("commands", {"command": "stop_run", "at": first + in_run})
    for pulse in range(first, first + 2 * half):
        timing.send_pulse(pulse, charge_uah=1)
        time.sleep(0.005)
    timing.flush(PATIENCE)

    def is_full():
        return "archive is full" in cluster.run("status", check=False).stdout

    def has_saved_all():
        return bank.saved_events == 6 + 2 * half * 50_000

    def fill_the_disks(begin):
        for pulse in range(begin, begin + half):
            bank.send_events(pulse, pixels, tofs, last=True)
        wait_for(lambda: is_full() or has_saved_all(), "full disks")
        wait_for(lambda: "full" in bank.trouble() or has_saved_all(), "the bank to be held back")

    fill_the_disks(first)
    cluster.run("archive", "delete", "small", "--outside-runs", "--yes")
    bank.flush(PATIENCE)
    for archiver in cluster.status("archiver") if restarted else ():
        cluster.signal(archiver, signal.SIGKILL)
    fill_the_disks(first + half)
    for pulse in range(first, first + in_run):
        monitor.send_events(pulse, None, np.tile(tofs, 4), last=True)
    rest = in_run * 200_000
    wait_for(lambda: monitor.saved_events == 6 + rest, "the run to need no second deletion")
    assert cluster.audited_run(1)["audit"] == "equal"
    assert cluster.bins("image", "run:1")[0].sum() == in_run * 50_000
    cluster.run("recount", "small", "--run", 1)


def test_a_backfill_that_full_disks_hold_up_is_abandoned_while_later_runs_come_and_go(
    start_cluster,
):
    cluster = start_cluster("small", edit=SMALL_DISKS)
    first, pulses = 6_000_000, 700
    draw = np.random.default_rng(1)
    events = draw.integers(1, 8193, 50_000, np.uint32), draw.integers(0, 16e6, 50_000, np.int32)
    timing, bank = (
        halvard.Source("small", name, cluster.client_file, program=PROGRAM, timeout=PATIENCE)
        for name in ("timing", "bank1")
    )
    next_pulse = itertools.count(first - 6)

    def play(count, *events):
        for pulse in itertools.islice(next_pulse, count):
            timing.send_pulse(pulse, charge_uah=1)
            if events:
                bank.send_events(pulse, *events, last=True)
        timing.flush(PATIENCE)

    def command(kind, **fields):
        cluster.api("commands", {"command": kind, **fields})

    play(6, [1], [1000])
    command("start_run", at=first)
    command("set_histogram", name="late", backfill=True, at=first + pulses - 10)
    command("stop_run", at=first + pulses)
    play(pulses + 6, *events)
    wait_for(lambda: "archive is full" in cluster.run("status", check=False).stdout, "full disks")

    deletion = cluster.spawn(
        "archive", "delete", "small", "--run", 1, "--yes", "--abandon-backfills"
    )

    def has_ended():
        for kind in ("start_run", "stop_run"):
            command(kind)
            play(12)
        time.sleep(1)
        return not deletion.running()

    wait_for(has_ended, "the deletion")
    assert deletion.wait() == 0
    assert cluster.bins("image", "run:1")[0].sum() == pulses * 50_000
    # It has only the pulses from its own start on.
    assert cluster.bins("late", "run:1")[0].sum() == 10 * 50_000
    for source in (bank, timing):
        source.close()

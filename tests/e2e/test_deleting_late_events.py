"""A deletion beside those that still read a run's late events."""

from harness import wait_for
from harness.by_hand import ByHand
from harness.released import FOLDER, unpack_release

DELETE = ("archive", "delete", "small", "--run", 1, "--yes")


def test_a_recount_does_not_call_a_run_different_whose_late_events_are_deleted(cluster):
    with ByHand(cluster) as beam:
        beam.play(6)
        beam.small.start_run(charge_uah=6)
        beam.declare(606, 612)
        beam.bank.close_through(611)
        beam.pulse = 612
        beam.play(6)
        assert cluster.audited_run(1)["exposure"]["events"] == 0
        beam.bank.send_events(607, [1] * 5, [5] * 5, late=True)
        beam.play(6)
        wait_for(lambda: getattr(beam.small.run(1).late, "events", 0) == 5, "their count")
    recount = ("recount", "small", "--run", 1)
    assert "and 5 events of its late part" in cluster.run(*recount).stdout
    cluster.run(*DELETE)

    # The log gives them until the archives have their entry.
    wait_for(lambda: cluster.run(*recount, check=False).returncode != 0, "the events to be gone")
    assert "the raw events of run 1 were deleted by" in cluster.run(*recount, check=False).stderr
    assert wait_for(lambda: cluster.api("runs/1")["recount"], "the first verdict")["equal"]


def test_a_recount_does_not_call_a_deleted_run_different_whose_bank_was_away(cluster):
    with ByHand(cluster) as beam:
        beam.play(6)
        beam.small.start_run(charge_uah=6)
        beam.declare(606, 612)
        beam.bank.close_through(611)
        beam.pulse = 612
        beam.play(6)
        assert cluster.audited_run(1)["exposure"]["events"] == 0
    recount = ("recount", "small", "--run", 1)
    assert "exact" in cluster.run(*recount).stdout
    cluster.run(*DELETE)

    again = cluster.run(*recount, check=False)
    assert "the raw events of run 1 were deleted by" in again.stderr, again.stdout
    assert wait_for(lambda: cluster.api("runs/1")["recount"], "the first verdict")["equal"]


def test_a_kept_run_gets_its_file_though_a_release_deleted_its_late_events(start_cluster, tmp_path):
    cluster = unpack_release(start_cluster, FOLDER / "late_gone")
    rule = f'pulse_hz = 60\nexport = "{tmp_path}/{{run}}.nxs"'
    cluster.config.write_text(cluster.config.read_text().replace("pulse_hz = 60", rule))
    cluster.start("--sources-ended")
    cluster.generate(0.5, "--displace", run=False, rate="1k")
    wait_for(lambda: "path" in (cluster.api("runs/1").get("file") or {}), "its file")
    run = cluster.api("runs/1")
    assert run["file"]["sources"] == {"bank1": {"events": 600, "late": 0}}
    assert run["sources"]["bank1"]["late"] == 5 and not run.get("recount")

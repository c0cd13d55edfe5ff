"""Answers that must not depend on which gateway gives them, or on what it holds in memory."""

import halvard
import pytest
from harness.by_hand import ByHand
from harness.program import PATIENCE, wait_for
from harness.program import halvard as run_program


def cancel(cluster, run):
    cluster.api("commands", {"command": "stop_run", "run": run})
    assert cluster.audited_run(run)["exposure"]["pulses"] == 0


def test_a_cancelled_run_never_becomes_the_newest(stepped):
    instrument, cluster = stepped.instrument, stepped.cluster
    running = instrument.start_run()
    cluster.api("commands", {"command": "stop_run", "at": stepped.pulse + 24})
    stepped.play(12)
    stepped.shown()
    cancel(cluster, instrument.start_run(at=stepped.pulse + 100))
    planned = instrument.start_run(at=stepped.pulse + 200)
    state = instrument.state()
    assert (state["run"]["id"], state["last_run"]) == (running, running)
    assert instrument.histogram("image").counts.sum() == 120

    stepped.play(18)
    cluster.audited_run(running)
    cancel(cluster, planned)
    cluster.kill_all("gateway")
    totals = instrument.histogram("image")
    assert (totals.run, totals.counts.sum()) == (running, 240)
    assert [run.id for run in instrument.runs()] == [3, 2, 1]
    listed = cluster.run("run", "list", cluster.name).stdout.splitlines()[1:]
    assert [row.split()[1] for row in listed] == ["cancelled", "cancelled", "finished"]

    # One that was to begin at once is the newest, though it is stopped before any pulse.
    empty = instrument.start_run()
    cancel(cluster, empty)
    assert instrument.histogram("image").run == empty


@pytest.mark.parametrize("how", ["restart_timing", "stop_run"])
def test_nor_does_it_while_no_root_has_heard_of_its_cancelling(stepped, how):
    instrument, cluster = stepped.instrument, stepped.cluster
    ended = instrument.start_run()
    stepped.play(12)
    instrument.stop_run()
    planned = instrument.start_run(at=stepped.pulse + 12)
    stepped.play(6)
    stepped.shown()
    assert [run.id for run in instrument.runs()] == [planned, ended]

    with cluster.paused(*cluster.status("root")):
        if how == "stop_run":
            cluster.api("commands", {"command": how, "run": planned})
            stepped.play(12)
        else:
            cluster.api("commands", {"command": how})
        cluster.api("commands", {"command": "set_veto_mask", "veto_mask": 1})
        cluster.kill_all("gateway")

        def informed():
            state = cluster.api("state", stale="true")
            return state["veto_mask"] == 1 and state["next_window"]

        wait_for(informed, "the orders and the frames")
        assert cluster.api("state", stale="true")["last_run"] == ended


def test_nor_when_a_later_run_and_many_more_cancellings_follow(stepped):
    instrument, cluster = stepped.instrument, stepped.cluster

    def order(command, **keys):
        return cluster.api("commands", {"command": command, **keys}).get("run")

    planned = instrument.start_run(at=stepped.pulse + 12)
    stepped.play(6)
    stepped.shown()
    assert [run.id for run in instrument.runs()] == [planned]
    with cluster.paused(*cluster.status("root")):
        order("stop_run", run=planned)
        order("start_run")
        stepped.play(12)
        order("stop_run")
        for _ in range(32):
            order("stop_run", run=order("start_run", at=stepped.pulse + 10_000))
        order("set_veto_mask", veto_mask=1)
        cluster.kill_all("gateway")

        def informed():
            state = cluster.api("state", stale="true")
            return state["veto_mask"] == 1 and state["next_window"]

        wait_for(informed, "the orders and the frames")
        assert cluster.api("state", stale="true")["last_run"] != planned


def test_a_finished_run_has_every_late_event_that_a_frame_has_shown(stepped):
    run = stepped.count(6)
    stepped.cluster.audited_run(run.id)
    frames = stepped.instrument.windows(timeout=PATIENCE)
    for sent in range(1, 21):
        stepped.bank.send_events(run.first_pulse, [1], [1000], late=True)
        stepped.play(6)
        next(frame for frame in frames if frame.late)
        assert stepped.instrument.run(run.id).sources["a"].late == sent


def test_runs_are_not_told_of_without_the_commands_that_were_answered(stepped):
    instrument, cluster = stepped.instrument, stepped.cluster
    finished = stepped.count(6).id
    cluster.audited_run(finished)
    running = instrument.start_run()
    stepped.play(6)
    stepped.timing.sign_off()
    stepped.shown()
    # The roots must not be paused between a frame and its bins.
    instrument.histogram("image")
    with cluster.paused(*cluster.status("root")):
        cluster.api("commands", {"command": "stop_run"})
        planned = instrument.start_run(at=stepped.pulse + 6)
        for path in ("runs", f"runs/{running}", f"runs/{planned}"):
            with pytest.raises(halvard.UnavailableError) as refusal:
                instrument._gateways.ask(0, f"/api/instruments/x/{path}", {}, PATIENCE)
            assert "no gateway answers" not in str(refusal.value)
        assert instrument.run(finished).state == "finished"
    assert instrument.run(running).last_pulse == stepped.pulse - 1


def test_a_new_gateway_finds_a_binning_in_the_middle_of_a_range(stepped):
    instrument = stepped.instrument
    stepped.play(30)
    added = instrument.set_histogram("fine", halvard.Axis("tof", 0, 1000, 4))
    stepped.play(30)
    instrument.set_histogram("fine", halvard.Axis("tof", 0, 1000, 8))
    stepped.play(12)
    instrument.remove_histogram("fine")
    stepped.play(30)
    # New gateways begin at a checkpoint, of which there is one after each run.
    for _ in range(3):
        stepped.cluster.audited_run(stepped.count(600).id)
    for first in (600, added):
        stepped.cluster.kill_all("gateway")
        totals = instrument.histogram("fine", pulses=(first, stepped.pulse - 13))
        assert (totals.axis.bins, totals.counts.sum()) == (8, 120)


def test_padded_numbers_are_decimal(stepped):
    cluster = stepped.cluster
    for pulses in [6] * 9 + [12]:
        stepped.count(pulses)

    def csv_of(run):
        return cluster.run("histogram", "csv", "x", "image", "--run", run).stdout

    assert csv_of("010") == csv_of("10") != csv_of("8")
    cluster.audited_run(10)
    cluster.run("archive", "delete", "x", "--run", "010", "--yes")
    wait_for(lambda: stepped.instrument.run(10).deleted, "the deletion's note")
    assert not stepped.instrument.run(8).deleted
    for bits, meant in (("010", 10), ("0x10", 16)):
        cluster.run("mask", "veto", "x", bits)
        assert stepped.instrument.state()["veto_mask"] == meant
    for wrong in ("0xa", "", "-1", "1e1", str(2**64)):
        refused = cluster.run("recount", "x", "--run", wrong, check=False)
        assert refused.returncode != 0
        assert "not a whole number" in refused.stderr


def test_an_empty_word_is_not_taken_for_an_option_left_out(stepped):
    axis = ("--quantity", "tof", "--low", "0", "--high", "10000", "--bins", "5")
    for words in (
        ("histogram", "add", "x", "patch", *axis, "--bank", "", "--rectangle", "0", "0", "1", "1"),
        ("histogram", "add", "x", "patch", *axis, "--monitor", ""),
        ("histogram", "csv", "x", "image", "--normalise", ""),
        ("run", "start", "x", "--counts", "10", "--monitor", ""),
        ("mask", "clear", "x", "--cluster", ""),
        ("status", ""),
    ):
        refused = stepped.cluster.run(*words, check=False)
        assert refused.returncode != 0, words
        assert "its value is empty" in refused.stderr, words
    stepped.cluster.run("run", "start", "x", "--title", "")


def test_a_thousands_separator_masks_no_other_pixels(stepped):
    for wrong, cause in (
        *(
            (ids, "thousands separator")
            for ids in ("1,001-1,100", "10,894", "5-1,200", "1,234,567")
        ),
        (",", "give some pixels"),
    ):
        assert cause in stepped.cluster.run("mask", "set", "x", wrong, check=False).stderr
    assert stepped.instrument.state()["mask"] == []
    stepped.cluster.run("mask", "set", "x", "001,003,", "5-6,8")
    assert stepped.instrument.state()["mask"] == [[1, 1], [3, 3], [5, 6], [8, 8]]


def test_a_list_of_pixels_is_masked_however_its_file_was_saved(stepped):
    for words in (["\ufeff17\r", "\r", "40-42\r"], ["17 \r\n40-42\r"], ["17", "17", "40-42"]):
        stepped.cluster.run("mask", "clear", "x")
        stepped.cluster.run("mask", "set", "x", *words)
        assert stepped.instrument.state()["mask"] == [[17, 17], [40, 42]]
    for words, cause in (
        (["1,001\r"], "thousands separator"),
        (["\r"], "give some pixels"),
        (["1\t7"], '"1\\t7" is neither'),
        (list("00100010"), "a flag for each pixel"),
    ):
        assert cause in stepped.cluster.run("mask", "set", "x", *words, check=False).stderr


def test_a_facility_files_mask_of_flags_is_not_taken_for_ids(tmp_path):
    file = tmp_path / "facility.toml"
    bank = "bank = [{ name = 'a', width = 4, height = 2, first_id = 0 }]"
    head = f"[[instrument]]\nname = 'x'\npulse_hz = 60\n{bank}\n"
    file.write_text(head + "mask = [0, 1, 1, [2, 6]]")
    run_program("check", file)
    file.write_text(head + "mask = [0, 0, 1, 0, 0, 0, 1, 0]")
    for words in (["check", file], ["up", file, "--data", tmp_path / "data"]):
        assert "a flag for each pixel" in run_program(*words, check=False).stderr


def test_a_pulse_that_is_too_high_is_told_the_limit(stepped):
    refused = stepped.cluster.run("run", "start", "x", "--at", str(2**60), check=False)
    assert f"pulse IDs are below {2**53}" in refused.stderr


def test_a_partial_csv_says_so(stepped):
    def said():
        return stepped.cluster.run("histogram", "csv", "x", "image").stderr

    stepped.instrument.start_run()
    stepped.play(6, bank=False)
    stepped.shown(complete=False)
    assert "partial" in said()
    stepped.play(6)
    stepped.shown()
    assert said() == ""


def test_one_change_may_calibrate_every_bank(start_cluster):
    banks = ", ".join(
        f'{{ name = "b{k}", width = 2, height = 1, first_id = {2 * k + 1}, source = "tubes" }}'
        for k in range(1024)
    )
    text = f"""[[instrument]]
name = "x"
pulse_hz = 60
processes = {{ workers = 1, nodes = 1 }}
bank = [{banks}]
"""
    instrument = halvard.connect("x", start_cluster(text=text).client_file, patience=PATIENCE)
    instrument.load_calibration(range(1, 2049), [5000.0] * 2048)
    assert len(instrument.changes()["parts"]) == 1024


def test_the_window_before_timings_first_pulse_is_summed_though_it_came_late(cluster):
    with ByHand(cluster, "sample") as beam:
        sample = beam.sources["sample"]
        sample.flush(PATIENCE)
        beam.bank.flush(PATIENCE)
        beam.declare(600, 612)
        beam.frame(first_pulse=606)
        beam.bank.send_events(0, [1] * 50, [5_000_000] * 50, last=True)
        beam.count(600, 612)
        beam.pulse = 612
        beam.play(1200)
        assert beam.frame(first_pulse=0, complete=True)["correction"]
        cluster.kill_all("gateway")
        assert cluster.bins("image", "pulses:0-599")[1]["complete"]

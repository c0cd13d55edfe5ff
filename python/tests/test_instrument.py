"""The package against a cluster that the generator is playing."""

import functools
import itertools
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import halvard
import numpy as np
import pytest
from harness.program import PATIENCE, PROGRAM, ROOT, wait_for
from harness.waiting import waiting_for_frames


@pytest.fixture(scope="module")
def playing(start_shared_cluster):
    cluster = start_shared_cluster()
    sources = "timing,bank1,bank2,monitor"
    cluster.generator = cluster.start_generator(3600, "--sources", sources, run=False)
    next(connect(cluster).windows(timeout=PATIENCE))
    return cluster


def connect(cluster):
    return halvard.connect("small", cluster.client_file, patience=PATIENCE)


def test_no_window_is_lost_or_repeated_when_gateways_fail(playing):
    windows = connect(playing).windows("image", timeout=PATIENCE)
    frames = list(itertools.islice(windows, 3))
    playing.signal(playing.process("gateway", name="gateway-0"), signal.SIGKILL)
    frames += itertools.islice(windows, 10)
    with playing.paused(playing.process("gateway", name="gateway-1")):
        frames += itertools.islice(windows, 40)
    wait_for(
        lambda: any(line["pulse"] >= frames[-1].last_pulse for line in playing.generator.ledger()),
        "the generator to hear that they are saved",
    )
    ledger = {line["pulse"]: line["events"] for line in playing.generator.ledger()}
    for before, frame in itertools.pairwise(frames):
        assert frame.first_pulse == before.last_pulse + 1
        assert before.events == sum(ledger[p] for p in range(before.first_pulse, frame.first_pulse))
        unbinned = frame.vetoed + frame.masked + frame.unknown + frame.monitors["monitor"]
        assert frame["image"].counts.sum() == frame.events - unbinned


def test_a_slow_loop_over_frames_skips_to_the_newest(playing):
    instrument = connect(playing)
    frames = instrument.frames("d_spacing", timeout=PATIENCE)
    first = next(frames)
    passed = list(itertools.islice(instrument.windows(timeout=PATIENCE), 5))
    second = next(frames)
    assert first.first_pulse < passed[-1].first_pulse <= second.first_pulse
    assert second["d_spacing"].counts.shape == (8, 2048)
    assert second["d_spacing"].first_pulse == second.first_pulse


def test_a_slow_loop_skips_to_the_newest_though_an_answer_ends_before_it(playing, monkeypatch):
    whole = halvard._polls.Polls.next

    def outdated(*arguments):
        answer = whole(*arguments)
        first = answer["frames"][:1]
        return {**answer, "frames": first, "seq": first[0]["seq"]} if first else answer

    monkeypatch.setattr(halvard._polls.Polls, "next", outdated)
    test_a_slow_loop_over_frames_skips_to_the_newest(playing)


def test_counting_to_each_kind_of_preset(playing):
    instrument = connect(playing)
    assert instrument.count(seconds=0.5, timeout=PATIENCE).exposure.pulses == 30
    by_monitor = instrument.count(counts=np.int64(200), monitor="monitor", timeout=PATIENCE)
    assert by_monitor.exposure.monitors["monitor"] >= 200
    charge = by_monitor.exposure.charge_uah
    assert instrument.count(charge_uah=charge, timeout=PATIENCE).exposure.charge_uah >= charge
    assert instrument.runs()[1].id == by_monitor.id


def test_a_polling_scan_never_reads_the_run_before(playing):
    instrument = connect(playing)
    for _ in range(4):
        run = instrument.start_run()
        while (image := instrument.histogram("image")).counts.sum() < 10_000:
            assert image.run == run
        assert image.run == run
        instrument.stop_run(timeout=PATIENCE)


def test_an_edit_of_an_old_mask_is_refused(playing):
    instrument = connect(playing)
    version = instrument.state()["mask_version"]
    instrument.set_mask([7], if_version=version)
    with pytest.raises(halvard.RefusedError, match="mask"):
        instrument.set_mask([8], if_version=version)
    assert instrument.state()["mask"] == [[7, 7]]
    instrument.set_mask()


def test_a_flag_for_each_pixel_is_not_taken_for_ids(playing):
    instrument = connect(playing)
    bits = np.zeros(64, int)
    bits[[40, 41, 50]] = 1, 1, 256
    for flags in (bits, bits.clip(0, 1), 1 - bits.clip(0, 1), bits > 0, bits.reshape(8, 8)):
        with pytest.raises(halvard.HalvardError, match="a flag for each pixel"):
            instrument.set_mask(flags)
    instrument.set_mask([1, 2, 3, 1, 2, 7])
    assert instrument.state()["mask"] == [[1, 3], [7, 7]]
    instrument.set_mask()


def test_waiting_for_counts_and_stopping(playing):
    instrument = connect(playing)
    run = instrument.start_run("by hand")
    frame = instrument.wait_for_counts(30_000, timeout=PATIENCE)
    finished = instrument.stop_run(timeout=PATIENCE)
    assert (frame.run, finished.id, finished.state) == (run, run, "finished")
    assert 30_000 <= frame.run_events <= finished.exposure.events
    assert instrument.histogram("image").exposure == finished.exposure

    # A wait that began after the run had ended would be for the next one.
    with playing.paused({"pid": playing.generator.pid}):
        instrument.start_run(seconds=1)
        waiting = waiting_for_frames(instrument.wait_for_counts, 10**12, PATIENCE)
    with pytest.raises(halvard.HalvardError, match="finished with only"):
        waiting.result()


def test_the_example_counts_at_each_temperature(playing):
    example = ROOT / "python" / "examples" / "temperature_steps.py"
    command = [sys.executable, example, "small", "--kelvin", "100", "200", "--counts", "20000"]
    env = playing.env | {"PYTHONPATH": str(ROOT / "python" / "src")}
    name = next(one["source"] for one in connect(playing).description["sensors"])
    said = []
    with (
        halvard.Source("small", name, cluster=playing.client_file, program=PROGRAM) as controller,
        subprocess.Popen(command, env=env, stdout=subprocess.PIPE, text=True) as script,
    ):
        watchdog = threading.Timer(PATIENCE, script.kill)
        watchdog.start()
        listener = threading.Thread(target=lambda: said.extend(script.stdout))
        listener.start()
        while listener.is_alive():
            if asked := [line for line in said if line.startswith("set")]:
                controller.send_reading("temperature", float(asked[-1].split()[-2]))
            listener.join(0.05)
        watchdog.cancel()
    assert script.returncode == 0
    assert [line.split()[0] for line in said] == ["set", "run", "set", "run"]
    assert [run.title for run in connect(playing).runs()[:2]] == ["200.0 K", "100.0 K"]


def test_a_hold_is_not_met_by_a_silent_sensors_old_value(playing):
    instrument = connect(playing)
    name = next(one["source"] for one in instrument.description["sensors"])
    with halvard.Source("small", name, cluster=playing.client_file, program=PROGRAM) as controller:
        controller.send_reading("temperature", 4.2)
        wait = functools.partial(instrument.wait_for_reading, "temperature", 4.2, tolerance=0.1)
        wait(timeout=PATIENCE)
        with pytest.raises(TimeoutError, match="temperature was not seen to stay near"):
            wait(hold=0.1, timeout=1)
        assert wait(hold=0.1, on_change=True, timeout=PATIENCE).in_force["temperature"] == 4.2


def test_a_restarted_sensors_first_reading_follows_its_last(cluster):
    instrument = connect(cluster)
    name = instrument.description["sensors"][0]["source"]
    join = functools.partial(halvard.Source, "small", cluster=cluster.client_file, program=PROGRAM)
    with join("timing") as timing:
        timing.close_through(5)
        timing.send_pulse(6)
        timing.flush()
        with join(name, follow_timing=False) as controller:
            controller.send_reading("temperature", 200, pulse=11)
        with join(name) as controller:
            controller.send_reading("temperature", 4.2)
        for pulse in range(7, 24):
            timing.send_pulse(pulse)
    windows = instrument.windows(after=0, timeout=PATIENCE)
    assert next(one for one in windows if one.last_pulse == 23).in_force["temperature"] == 4.2


def test_without_beam_the_last_reading_counts_once_no_later_one_can_be_hidden(cluster):
    instrument = connect(cluster)
    name = instrument.description["sensors"][0]["source"]
    join = functools.partial(halvard.Source, "small", cluster=cluster.client_file, program=PROGRAM)
    wait = functools.partial(instrument.wait_for_reading, "temperature", tolerance=1)
    ends = itertools.count(17, 6)

    def wait_while_ids_go_on(value, timeout):
        with ThreadPoolExecutor() as pool:
            waiting = pool.submit(wait, value, timeout=timeout)
            while not waiting.done():
                end = next(ends)
                controller.close_through(end)
                controller.flush()
                timing.close_through(end)
                time.sleep(0.1)
            return waiting.result()

    with join("timing") as timing, join(name, follow_timing=False) as controller:
        controller.send_reading("temperature", 300, pulse=2)
        controller.close_through(11)
        controller.send_reading("temperature", 350, pulse=12)
        for pulse in range(12):
            timing.send_pulse(pulse)
        next(one for one in instrument.windows(after=0, timeout=PATIENCE) if one.last_pulse == 11)
        with pytest.raises(TimeoutError):
            wait(300, timeout=2)
        with pytest.raises(TimeoutError):
            wait_while_ids_go_on(300, 2)
        window = wait_while_ids_go_on(350, PATIENCE)
        assert (window.in_force | {one.name: one.value for one in window.readings}) == {
            "temperature": 350
        }
        instrument.add_sensor("temperature", "mK")
        with pytest.raises(TimeoutError):
            wait_while_ids_go_on(350, 2)


def test_a_preset_of_counts_may_be_written_as_a_float(cluster):
    instrument = connect(cluster)
    assert cluster.api(f"runs/{instrument.start_run(counts=1e3)}")["preset"]["counts"] == 1000


def test_mistakes_are_named(playing, tmp_path):
    instrument = connect(playing)
    with pytest.raises(halvard.RefusedError, match="did you mean 'small'"):
        halvard.connect("smal", playing.client_file)
    with pytest.raises(halvard.RefusedError, match="did you mean 'image'"):
        instrument.histogram("imag", last=1)
    with pytest.raises(halvard.RefusedError, match="no run 999"):
        instrument.wait_for_run(999)
    with pytest.raises(halvard.RefusedError, match="bins"):
        instrument.set_histogram("huge", halvard.Axis("tof", 0, 1, 2**31))
    with pytest.raises(ValueError, match="counts must be above 0"):
        instrument.count(counts=0)
    with pytest.raises(TimeoutError):
        instrument.wait_for_reading("field", 1e6, tolerance=1, timeout=0.2)
    with pytest.raises(halvard.HalvardError, match=r"cannot read .*absent\.toml"):
        halvard.connect("small", tmp_path / "absent.toml")


def test_a_run_without_pulses_has_empty_histograms(cluster):
    cluster.run("generate", "small", "--rate", "10k", "--seconds", 0.5, "--run")
    instrument = connect(cluster)
    run = instrument.start_run()
    assert instrument.stop_run(timeout=PATIENCE).exposure.pulses == 0
    for image in instrument.histogram("image"), instrument.histogram("image", run=run):
        assert (image.run, image.first_pulse, image.complete) == (run, None, True)
        assert (image.counts.size, image.counts.sum()) == (16384, 0)


def test_a_stopped_cluster_is_reported(cluster):
    instrument = halvard.connect("small", cluster.client_file, patience=3)
    cluster.stop()
    with pytest.raises(halvard.UnavailableError, match="no gateway answers"):
        instrument.runs()

"""No connection is given an answer from before a frame that another has seen."""

import itertools
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import halvard
import pytest
from harness.program import PATIENCE, wait_for


def connect(cluster, patience=PATIENCE):
    return halvard.connect("small", cluster.client_file, patience=patience)


def play_into_a_run(cluster):
    cluster.start_generator(3600, run=False)
    instrument = connect(cluster)
    next(instrument.windows(timeout=PATIENCE))
    return instrument, instrument.start_run()


def test_after_a_full_stop_the_first_answer_has_every_frame_from_before(cluster):
    instrument, run = play_into_a_run(cluster)
    for _ in range(3):
        in_run = (frame for frame in instrument.windows(timeout=PATIENCE) if frame.run == run)
        *_, last = itertools.islice(in_run, 3)
        assert cluster.kill_everything() > 0
        with ThreadPoolExecutor() as pool:
            asking = pool.submit(lambda: connect(cluster).histogram("image"))
            cluster.start()
            totals = asking.result()
        assert totals.run == run
        assert totals.seq >= last.seq


def test_without_two_log_nodes_only_a_finished_run_is_answered_for(cluster):
    instrument, finished = play_into_a_run(cluster)
    instrument.wait_for_counts(1, timeout=PATIENCE)
    events = instrument.stop_run().exposure.events
    running = instrument.start_run()
    instrument.wait_for_counts(1, timeout=PATIENCE)
    with cluster.paused(*cluster.status("log")[:2]):
        with pytest.raises(halvard.UnavailableError, match="the log cannot tell"):
            connect(cluster, patience=3).histogram("image")
        with pytest.raises(TimeoutError):
            instrument.wait_for_run(running, timeout=0.2)
        assert instrument.run(finished).exposure.events == events
        assert instrument.histogram("image", stale=True).run == running
        assert [run.id for run in instrument.runs(stale=True)] == [running, finished]
        assert len(cluster.run("run", "list", "small", "--stale").stdout.splitlines()) == 3
        assert "counts" in cluster.run("histogram", "csv", "small", "image", "--stale").stdout
    assert instrument.histogram("image").run == running


def test_loops_and_waits_outlast_a_stopped_log_and_new_gateways(cluster):
    instrument, run = play_into_a_run(cluster)
    instrument.wait_for_counts(1, timeout=PATIENCE)
    hasty = connect(cluster, patience=2)
    with ThreadPoolExecutor() as pool:
        with cluster.paused(*cluster.status("log")[:2]):
            for gateway in cluster.status("gateway"):
                cluster.signal(gateway, signal.SIGKILL)
                cluster.wait_for_death(gateway)
            wait_for(lambda: instrument.state()["problems"], "a new gateway")
            waiting = pool.submit(hasty.wait_for_run, run, PATIENCE)
            looping = pool.submit(lambda: next(hasty.windows("image", timeout=PATIENCE)))
            with pytest.raises(TimeoutError):
                instrument.wait_for_counts(1, timeout=3)
            time.sleep(2)
        assert looping.result().complete
        instrument.stop_run()
        assert waiting.result().state == "finished"

"""What users of other live systems have met while data was idle, steady or far behind."""

import asyncio
import json
import signal
import time

import h5py
import numpy as np
from halvard.source import Source
from harness import wait_for
from harness.viewer import take, viewer

RUN_IMAGE = {"histogram": "image", "sum": "run"}


def kill_and_wait(cluster, *processes):
    for process in processes:
        cluster.signal(process, signal.SIGKILL)
        cluster.wait_for_death(process)


def test_controls_answer_while_the_data_lags(cluster):
    generator = cluster.start_generator(3600)
    wait_for(lambda: any(f["complete"] for f in cluster.api("frames", last=5)["frames"]), "frames")

    async def steer():
        async with viewer(cluster, [RUN_IMAGE]) as socket:
            await take(socket, "picture")
            region = {"histogram": "image", "region": {"bank": "bank2", "rectangle": [1, 2, 3, 4]}}
            await socket.send(json.dumps({"type": "view", "id": 7, "view": region}))
            while (picture := (await take(socket, "picture"))[0])["id"] != 7:
                continue
            return picture

    # No window can be completed before the end of the block, so nothing here waits behind data.
    with cluster.paused(*cluster.status("worker")):
        wait_for(
            lambda: not any(f["complete"] for f in cluster.api("frames", last=20)["frames"]),
            "two seconds of lag",
        )
        assert asyncio.run(steer())["pixels"] == 12
        cluster.run("mask", "set", "small", "1-100")
        wait_for(lambda: cluster.api("state")["mask"] == [[1, 100]], "the mask to be shown")
        end = cluster.api("commands", {"command": "stop_run"})["at"]
        wait_for(lambda: cluster.api("runs/1")["state"] == "stopping", "the stop to be shown")
    assert cluster.audited_run(1)["last_pulse"] == end - 1
    generator.stop()
    cluster.run("recount", "small", "--run", 1)


def test_a_reading_that_never_changes_is_in_every_later_window_and_run(cluster, tmp_path):
    others = ("--sources", "timing,bank1")
    cluster.start_generator(3600, *others, run=False)
    watch = cluster.watch("--after=0")
    wait_for(watch.records, "frames")
    name = next(s["name"] for s in cluster.api("")["sources"] if s["kind"] == "sensors")
    with Source("small", name, cluster=cluster.client_file, program=cluster.program) as sensors:
        sensors.send_reading("temperature", 4.25)
        read = wait_for(lambda: next((f for f in watch.records() if f["readings"]), None), "it")
        kill_and_wait(cluster, *cluster.status("root"), *cluster.status("gateway"))
        first = cluster.api("commands", {"command": "start_run"})["run"]
        wait_for(lambda: sum(f["run"] == first for f in watch.records()) > 5, "the run's frames")
        cluster.run("run", "stop", "small")

    later = [f for f in watch.records() if f["complete"] and f["first_pulse"] > read["last_pulse"]]
    assert any(frame["run"] == first for frame in later)
    assert all(frame["in_force"] == {"temperature": 4.25} for frame in later)
    cluster.run("export", "small", "--run", first, "--output", tmp_path / "run.nxs")
    with h5py.File(tmp_path / "run.nxs") as file:
        log = file["entry/DASlogs/temperature"]
        assert list(log["value"]) == [4.25] and log["time"][0] < 0


def test_viewers_outlast_an_idle_beam_and_a_new_one_gets_a_whole_picture_at_once(cluster):
    watch = cluster.watch("--after=0")
    first = cluster.generate(1)
    cluster.audited_run(1)
    totals, _ = cluster.bins("image", "run:1", gateway=1)

    async def first_picture():
        async with viewer(cluster, [RUN_IMAGE]) as socket:
            (picture,) = await take(socket, "picture")
            return np.frombuffer(picture["cells"], f"<u{int(picture['dtype'][1:]) // 8}")

    # No frame comes meanwhile, so a picture that waited for one would never come.
    assert np.array_equal(asyncio.run(first_picture()), totals) and totals.sum() > 0
    time.sleep(6)
    kill_and_wait(cluster, *cluster.status("gateway"))
    cluster.wait_for_health()
    assert np.array_equal(asyncio.run(first_picture()), totals)

    second = cluster.generate(1)

    def events_seen():
        windows = {frame["first_pulse"]: frame for frame in watch.records() if frame["complete"]}
        return sum(frame["events"] for frame in windows.values())

    sent = sum(pulse["events"] for pulse in first + second)
    wait_for(lambda: events_seen() == sent, "the first viewer to have seen every event")
    assert watch.running()

"""PVs of a real IOC become readings."""

import signal
import time

import h5py
import halvard
import numpy as np
from harness.program import PATIENCE, wait_for


def wait_for_value(line, sensor, value, **remarks):
    def is_shown():
        frame = next((one for one in line.cluster.frames()[::-1] if one["complete"]), None)
        if not frame or frame["in_force"].get(sensor, "never read") != value:
            return False
        origin = frame["in_force_from"].get(sensor, {})
        return {key: origin[key] for key in ("text", "alarm") if key in origin} == remarks

    wait_for(is_shown, f"{sensor} to be {value} {remarks}")


def readings_of(cluster, sensor):
    frames = [frame for frame in cluster.frames() if frame["complete"]]
    return [one for frame in frames for one in frame["readings"] if one["name"] == sensor]


def log_in(file, sensor):
    with h5py.File(file) as opened:
        return {name: item[()] for name, item in opened[f"entry/DASlogs/{sensor}"].items()}


def test_numbers_texts_and_alarms_reach_frames_files_and_replays(line, start_cluster, tmp_path):
    line.start_bridge()
    wait_for_value(line, "temperature", 4.2)
    wait_for_value(line, "label", None, text="MnF2")
    wait_for_value(line, "shutter", 1, text="Open")
    instrument = halvard.connect("x", line.cluster.client_file, patience=PATIENCE)
    run = instrument.start_run()
    wait_for(lambda: line.cluster.frames()[-1]["run"] == run, "the run to begin")
    line.put("BL7:SAMPLE", "<b>Fe₃O₄</b>")
    line.put("BL7:T", 350)
    wait_for_value(line, "temperature", 350, alarm="minor")
    line.put("BL7:T", 2000)
    wait_for_value(line, "temperature", None)
    instrument.stop_run()
    instrument.wait_for_run(run, PATIENCE)
    line.cluster.run("export", "x", "--run", run, "--output", tmp_path / "first.nxs")
    other = start_cluster(text=line.cluster.config.read_text())
    other.run("replay", tmp_path / "first.nxs", "--instrument", "x", "--run")
    other.audited_run(1)
    other.run("export", "x", "--run", 1, "--output", tmp_path / "second.nxs")
    for file in (tmp_path / "first.nxs", tmp_path / "second.nxs"):
        assert [text.decode() for text in log_in(file, "label")["text"]] == ["MnF2", "<b>Fe₃O₄</b>"]
        temperature = log_in(file, "temperature")
        np.testing.assert_equal(temperature["value"], [4.2, 350, np.nan])
        assert list(temperature["alarm"]) == [0, 1, 3]


def test_a_sensor_has_no_value_while_nobody_can_watch_it(line):
    line.put("BL7:OMEGA", 20)
    stamp = line.tool("caget", "-a", "BL7:OMEGA").communicate()[0].split()[2]
    line.start_bridge()
    wait_for_value(line, "omega", 20)
    nanoseconds = readings_of(line.cluster, "omega")[-1]["time_ns"] % 60_000_000_000
    assert abs(nanoseconds / 1e9 - float(stamp.split(":")[2])) < 2e-6
    line.ioc.process.send_signal(signal.SIGSTOP)
    wait_for_value(line, "omega", None)
    assert "the PV BL7:OMEGA does not answer" in line.bridge.errors()
    line.ioc.process.send_signal(signal.SIGCONT)
    wait_for_value(line, "omega", 20)
    line.ioc.stop(signal.SIGKILL)
    wait_for_value(line, "omega", None)
    assert readings_of(line.cluster, "omega")[-1]["alarm"] == "disconnected"
    line.start_ioc()
    wait_for_value(line, "omega", 0)
    assert line.bridge.stop() == 0
    wait_for_value(line, "omega", None)


def test_a_wrong_pv_is_named_and_can_be_mended_while_it_runs(line):
    line.start_bridge()
    wait_for_value(line, "temperature", 4.2)
    right = line.cluster.config.read_text()
    wrong = right.replace("BL7:T", "BL7:NOTHING").replace('"deg"', '"rad"')
    line.cluster.config.write_text(wrong.replace("BL7:SAMPLE", "BL7:TRACE"))
    line.cluster.run("reload")
    for error in (
        "the PV BL7:NOTHING was not found",
        "the PV BL7:OMEGA is in 'deg', but the sensor is in 'rad'",
        "the PV BL7:TRACE is an array",
    ):
        wait_for(lambda error=error: error in line.bridge.errors(), error)
    line.cluster.run("run", "start", "x")
    wait_for(
        lambda: "the PV BL7:" in str(line.cluster.api("runs/1")["omissions"]), "the run to tell"
    )
    for sensor in ("omega", "temperature", "label"):
        wait_for_value(line, sensor, None)
    wait_for_value(line, "shutter", 1, text="Open")
    line.cluster.config.write_text(right)
    line.cluster.run("reload")
    wait_for_value(line, "omega", 0)
    wait_for_value(line, "temperature", 4.2)


def describe(line, **sensors):
    instrument = halvard.connect("x", line.cluster.client_file, patience=PATIENCE)
    instrument.set_description({f"sensor/{name}": keys for name, keys in sensors.items()})
    return instrument


def test_a_unit_of_over_seven_bytes_is_compared_whole(line):
    describe(
        line,
        wavelength={"unit": "Angstrom", "pv": "BL7:LAMBDA.VAL"},
        angle={"unit": "degrees", "pv": "BL7:SPEED"},
    )
    line.start_bridge()
    wait_for_value(line, "wavelength", 4.5)
    wait_for(lambda: "BL7:SPEED is in 'degrees/s'" in line.bridge.errors(), "the other unit")
    wait_for_value(line, "angle", None)


def test_a_value_within_its_records_deadband_is_followed(line):
    describe(line, coarse={"pv": "BL7:COARSE"})
    line.start_bridge()
    wait_for_value(line, "coarse", 10)
    line.put("BL7:COARSE", 10.5)
    wait_for_value(line, "coarse", 10.5)


def test_a_steady_pv_is_read_again_only_while_its_record_is_processed(line):
    describe(line, steady={"pv": "BL7:STEADY", "stale_after_s": 3})
    line.start_bridge()

    def values():
        return [one for one in readings_of(line.cluster, "steady") if one["value"] == 4.2]

    def newest():
        return next(one for one in line.cluster.frames()[::-1] if one["complete"])

    wait_for_value(line, "steady", 4.2)
    wait_for(lambda: len(values()) >= 3, "the same value to be renewed")
    line.put("BL7:STEADY.SCAN", "Passive")
    stopped_ns = time.time_ns()
    # By then it has been stale for longer than it takes the bridge to see a gap.
    wait_for(lambda: newest()["time_ns"] > stopped_ns + 7e9, "later frames")
    frames = [one for one in line.cluster.frames() if one["complete"]]
    later = [one for one in frames if one["time_ns"] > stopped_ns + 4e9]
    assert {one["in_force"]["steady"] for one in later} == {None}
    line.put("BL7:STEADY.SCAN", ".1 second")
    wait_for_value(line, "steady", 4.2)

"""Runs are shown and steered by PVs."""

import time

import halvard
import pytest
from harness.epics import FACILITY, HOST, NEIGHBOUR, OWN_PORT, beamline
from harness.program import PATIENCE, wait_for


def test_nobody_may_write_until_the_operator_allows_it(line):
    line.start_bridge()
    for pv in ("H:START", "H:COUNT", "H:PRESET:SECONDS", "H:COUNTS", "H:START.ASG"):
        assert "denied" in line.start_put(pv, 1).communicate()[1]
    line.bridge.stop()
    line.start_bridge("--allow-commands")
    for pv in ("H:COUNTS", "H:START.FLNK"):
        assert "denied" in line.start_put(pv, 1).communicate()[1]
    assert line.cluster.api("runs")["runs"] == []


def test_a_write_to_count_ends_when_the_points_final_counts_can_be_read(line):
    line.start_bridge("--allow-commands")
    instrument = halvard.connect("x", line.cluster.client_file, patience=PATIENCE)
    instrument.set_histogram(
        "peak",
        halvard.Axis("tof", 0, 16667, 10),
        region=halvard.Region.rectangle("a", 10, 10, 20, 20),
    )
    line.put("H:TITLE.VAL$", "Si at 300 K, in a title that is over forty letters long")
    line.put("H:FIELDS.VAL$", '{"sample": "Si"}')
    line.put("H:PRESET:SECONDS", 0.5)
    line.put("H:COUNT", 1)
    shown = {name: float(line.get(f"H:{name}")) for name in ("COUNTS", "CHARGE", "MONITOR:m")}
    run = line.cluster.api("runs/1")
    exposure = run["exposure"]
    assert list(shown.values()) == [
        exposure["counts"],
        exposure["charge_uah"],
        exposure["monitors"]["m"],
    ]
    assert (run["state"], run["fields"], exposure["pulses"]) == ("finished", {"sample": "Si"}, 30)
    assert (line.get("H:STATE"), line.get("H:RUN:TITLE.VAL$")) == ("idle", run["title"])
    assert float(line.get("H:REGION:peak")) == line.cluster.bins("peak", "run:1")[0].sum() > 0

    line.put("H:FIELDS.VAL$", "sample=Si")
    line.put("H:COUNT", 1)
    assert "FIELDS must be JSON" in line.get("H:MESSAGE.VAL$")
    wait_for(lambda: line.get("H:STATE.SEVR") == "NO_ALARM", "the next refresh")
    assert (line.get("H:COUNT.SEVR"), line.get("H:COUNTS")) == ("INVALID", "nan")


def test_regions_and_monitors_have_their_pvs_before_any_run(line):
    line.start_bridge()
    instrument = halvard.connect("x", line.cluster.client_file, patience=PATIENCE)
    region = halvard.Region.rectangle("a", 10, 10, 20, 20)
    instrument.set_histogram("peak", halvard.Axis("tof", 0, 16667, 10), region=region)
    for name in ("MONITOR:m", "REGION:peak", "RATE:peak", "DOUBT:peak"):
        wait_for(lambda name=name: line.get(f"H:{name}", seconds=1) == "nan", name)
    assert line.cluster.api("runs")["runs"] == []


def test_a_published_number_has_a_pv_only_while_its_run_is_shown(line):
    line.start_bridge()
    instrument = halvard.connect("x", line.cluster.client_file, patience=PATIENCE)
    run = instrument.count(seconds=0.2)
    instrument.publish("centre", 3.5, error=0.25, run=run.id)
    wait_for(lambda: line.get("H:RESULT:centre:ERROR", seconds=1) == "0.25", "the PVs")
    assert (line.get("H:RESULT:centre"), line.get("H:RESULT:centre.SEVR")) == ("3.5", "NO_ALARM")
    instrument.publish("centre", 3.5, run=run.id, pulses=(run.first_pulse, run.first_pulse))
    wait_for(lambda: line.get("H:RESULT:centre.SEVR") == "MINOR", "it to be out of date")
    instrument.count(seconds=0.2)
    wait_for(lambda: line.get("H:RESULT:centre.SEVR") == "INVALID", "the next run to be shown")


def test_a_run_is_paused_resumed_and_stopped_while_a_write_waits(line):
    line.start_bridge("--allow-commands")
    line.put("H:PRESET:SECONDS", 500)
    count = line.start_put("H:COUNT", 1)
    for command, state in ((None, "running"), ("H:PAUSE", "paused"), ("H:RESUME", "running")):
        if command:
            line.put(command, 1)
        wait_for(lambda state=state: line.get("H:STATE") == state, state)
    with line.cluster.paused(*line.cluster.status("gateway")):
        wait_for(lambda: line.get("H:COUNTS.SEVR") == "INVALID", "the counts to be unknown")
    assert count.poll() is None
    line.put("H:STOP", 1)
    count.communicate()
    assert count.returncode == 0
    run = line.cluster.api("runs/1")
    assert (run["state"], len(run["paused_pulses"])) == ("finished", 1)
    assert float(line.get("H:COUNTS")) == run["exposure"]["counts"]


def test_a_region_that_lacks_a_motors_lagging_pulses_has_a_rate_but_no_total(line):
    line.start_bridge()
    instrument = halvard.connect("x", line.cluster.client_file, patience=PATIENCE)
    arm = {"unit": "deg", "pv": "BL7:OMEGA", "drives": "turn"}
    place = {"distance": 1, "two_theta": [10, 20]}
    instrument.set_description({"sensor/omega": arm, "place/a": place})
    region = halvard.Region.rectangle("a", 10, 10, 20, 20)
    instrument.set_histogram("peak", halvard.Axis("two_theta", 0, 180, 9), region=region)
    instrument.start_run()
    wait_for(lambda: instrument.run(1).exposure.counts, "the run to begin")
    line.put("BL7:OMEGA", 90)
    wait_for(lambda: instrument.histogram("peak", run=1).counts[0, 5], "counts at the new angle")
    instrument.stop_run()
    wait_for(lambda: line.get("H:RUN") == "1" and line.get("H:STATE") == "idle", "the last PVs")
    assert line.get("H:REGION:peak", seconds=1) in ("nan", None)
    rate = instrument.histogram("peak", run=1).normalised().sum()
    assert float(line.get("H:RATE:peak")) == pytest.approx(rate)


def test_a_region_that_was_masked_for_a_part_of_a_run_has_no_rate_and_no_total(line):
    line.start_bridge()
    instrument = halvard.connect("x", line.cluster.client_file, patience=PATIENCE)
    region = halvard.Region.rectangle("a", 10, 10, 20, 20)
    instrument.set_histogram("spot", halvard.Axis("tof", 0, 20000, 1), region=region)
    instrument.start_run()
    wait_for(lambda: float(line.get("H:RATE:spot", seconds=1) or 0) > 0, "a rate")
    instrument.set_mask([region])
    wait_for(lambda: instrument.run(1).exposure.masked, "masked events")
    instrument.stop_run()
    wait_for(lambda: line.get("H:RUN") == "1" and line.get("H:STATE") == "idle", "the last PVs")
    assert [line.get(f"H:{name}:spot") for name in ("RATE", "REGION")] == ["nan", "nan"]


def test_under_a_band_a_rate_comes_with_its_doubt(line):
    line.start_bridge()
    instrument = halvard.connect("x", line.cluster.client_file, patience=PATIENCE)
    band = {"wavelength_start": 1, "pulse_stride": 2, "pulse_phase": 0}
    place = {"distance": 1, "two_theta": [10, 20]}
    changed = instrument.set_description(
        {"instrument": {"moderator_distance": 9}, "place/a": place, "band": band}
    )
    instrument.set_histogram(
        "peak",
        halvard.Axis("two_theta", 0, 180, 9),
        region=halvard.Region.rectangle("a", 10, 10, 20, 20),
    )
    # So short a run has no rate if neutrons from before the change are still in flight.
    next(one for one in instrument.summaries() if one.complete and one.first_pulse > changed + 6)
    instrument.count(seconds=181 / 60)
    wait_for(lambda: line.get("H:RUN") == "1" and line.get("H:STATE") == "idle", "the last PVs")
    doubt = instrument.run(1).sources["a"].beam_doubt
    assert doubt > 0
    assert float(line.get("H:DOUBT:peak")) == pytest.approx(doubt)


def write(line, pv, value):
    """As a panel's button does, it does not wait for the command. The IOC has it on return."""
    caput = line.tool("caput", "-w", PATIENCE, "--", pv, value)
    _, errors = caput.communicate()
    assert caput.returncode == 0, errors


def test_writes_to_busy_commands_act_in_order_with_the_settings_of_their_time(line):
    line.start_bridge("--allow-commands")
    instrument = halvard.connect("x", line.cluster.client_file, patience=PATIENCE)
    with line.cluster.paused(*line.cluster.status("gateway")):
        line.put("H:TITLE", "first")
        for name in ("START", "PAUSE", "RESUME", "PAUSE", "RESUME", "PAUSE", "STOP"):
            write(line, f"H:{name}", 1)
        line.put("H:TITLE", "second")
        write(line, "H:START", 1)
        line.put("H:TITLE", "third")
        assert line.get("H:PAUSE") == "Busy"
    wait_for(lambda: line.get("H:START") == "Done", "the last command")
    assert line.get("H:PAUSE.SEVR") == line.get("H:START.SEVR") == "NO_ALARM", line.bridge.errors()
    wait_for(lambda: len(instrument.orders()) >= 8, "the orders to be listed")
    given = [order["command"].removesuffix("_run") for order in instrument.orders()[::-1]]
    assert given == ["start", "pause", "resume", "pause", "resume", "pause", "stop", "start"]
    assert [line.cluster.api(f"runs/{run}")["title"] for run in (1, 2)] == ["first", "second"]


def test_a_points_counts_outlast_anothers_failed_start_and_queued_run(line):
    line.start_bridge("--allow-commands")
    instrument = halvard.connect("x", line.cluster.client_file, patience=PATIENCE)
    line.put("H:PRESET:SECONDS", 500)
    count = line.start_put("H:COUNT", 1)
    wait_for(lambda: float(line.get("H:COUNTS")) > 0, "the point's first counts")
    line.put("H:START", 1)
    assert line.get("H:START.SEVR") == "INVALID"
    instrument.start_run("later", seconds=500, queue=True)
    stopped_at = time.monotonic()
    line.put("H:STOP", 1)
    count.communicate()
    wait_for(lambda: instrument.run(2).exposure.counts, "the queued run's counts")
    shown = line.get("H:RUN"), float(line.get("H:COUNTS"))
    is_held = time.monotonic() - stopped_at < 10
    assert shown == ("1", instrument.run(1).exposure.counts) or not is_held
    wait_for(lambda: line.get("H:RUN") == "2", "the newest run to be shown again")


def test_totals_that_lack_late_events_say_so(start_cluster):
    with beamline(start_cluster, FACILITY) as line:
        line.start_bridge()
        file, program = line.cluster.client_file, line.cluster.program
        with (
            halvard.Source("x", "timing", file, program=program) as timing,
            halvard.Source("x", "a", file, program=program) as bank,
        ):
            start = {"command": "start_run", "at": 12, "preset": {"seconds": 0.1}}
            line.cluster.api("commands", start)
            for pulse in range(6, 30):
                timing.send_pulse(pulse, charge_uah=1)
                bank.send_events(pulse, [1], [5], last=True)
            wait_for(lambda: line.get("H:COUNTS") == "6", "the run's counts")
            wait_for(lambda: line.get("H:COUNTS.SEVR") == "NO_ALARM", "a whole total")
            wait_for(lambda: line.get("H:LATE") == "0", "no late events")
            bank.send_events(13, [1, 2], [5, 5], late=True)
            wait_for(lambda: line.get("H:LATE") == "2", "the late events")
            wait_for(lambda: line.get("H:COUNTS.SEVR") == "MINOR", "a total that lacks them")


def test_totals_of_a_run_with_an_omission_say_so(start_cluster):
    with beamline(start_cluster, FACILITY) as line:
        file, program = line.cluster.client_file, line.cluster.program
        with (
            halvard.Source("x", "timing", file, program=program) as timing,
            halvard.Source("x", "a", file, program=program) as bank,
        ):
            start = {"command": "start_run", "at": 12, "preset": {"seconds": 0.1}}
            line.cluster.api("commands", start)
            for pulse in range(6, 30):
                if pulse == 14:
                    bank.declare_omission("a damaged packet", events=7)
                timing.send_pulse(pulse, charge_uah=1)
                bank.send_events(pulse, [1], [5], last=True)
            wait_for(lambda: line.cluster.api("runs/1")["omissions"], "the omission")
            line.start_bridge()
            wait_for(lambda: line.get("H:STATE") == "idle", "final counts")
            wait_for(lambda: line.get("H:LATE") == "0", "no late events")
            wait_for(lambda: line.get("H:COUNTS.SEVR") == "MINOR", "the alarm")


def test_by_default_sensors_are_read_and_no_pv_is_served(line):
    line.cluster.spawn("epics", "x", "--prefix", "H:")
    wait_for(
        lambda: any(one["in_force"].get("temperature") == 4.2 for one in line.cluster.frames()),
        "a reading",
    )
    assert line.get("H:STATE", seconds=2) is None


def test_only_the_hosts_that_are_named_read_or_steer(line):
    del line.cluster.env["EPICS_CAS_INTF_ADDR_LIST"]
    line.cluster.env["EPICS_CA_ADDR_LIST"] = f"{HOST}:{OWN_PORT}"
    line.start_bridge("--allow-commands")
    with line.network.inside(NEIGHBOUR):
        shown, _ = line.tool("cainfo", "-w", PATIENCE, "H:START", "H:STATE").communicate()
    assert shown.count("no read, no write") == 2
    line.bridge.stop()
    line.start_bridge("--allow-commands", "--hosts", f"localhost,{NEIGHBOUR}")
    with line.network.inside(NEIGHBOUR):
        line.put("H:START", 1)
        wait_for(lambda: line.get("H:RUN") == "1", "the neighbour's run")
    refused = line.cluster.run("epics", "x", "--hosts", 'a"}', check=False)
    assert "is no host's name" in refused.stderr


def test_the_message_tells_of_an_outage_only_while_it_lasts(line):
    def message():
        return line.get("H:MESSAGE.VAL$")

    def outlasts_an_outage(text):
        wait_for(lambda: message() == text, "the message before the outage")
        with line.cluster.paused(*line.cluster.status("gateway")):
            wait_for(lambda: message() != text, "the outage's message")
        wait_for(lambda: message() == text, "the message to be as before")

    line.start_bridge("--allow-commands")
    outlasts_an_outage("")
    line.put("H:COUNT", 1)
    outlasts_an_outage("COUNT needs PRESET:SECONDS, PRESET:CHARGE or PRESET:COUNTS")

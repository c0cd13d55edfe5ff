"""Pauses, gates, presets, queues and fields, with every pulse played by hand."""

import json
import signal

import halvard
import pytest
from harness.by_hand import EVENTS_PER_PULSE, ByHand
from harness.program import PATIENCE, wait_for


def stretches(listed):
    return [(one["first_pulse"], one["last_pulse"]) for one in listed]


def kill_all(cluster, *roles):
    for role in roles:
        cluster.process(role)
        for process in cluster.status(role):
            if process.get("pid"):
                cluster.signal(process, signal.SIGKILL)


def test_paused_pulses_are_saved_and_count_towards_nothing(cluster):
    with ByHand(cluster) as beam:
        small = beam.small
        beam.play(6)
        with pytest.raises(halvard.RefusedError, match="no run is going on"):
            small.pause()
        run = small.start_run(seconds=0.5)
        beam.play(12)
        assert (small.pause(), small.pause()) == (618, 618)
        assert small.run(run).paused
        assert "paused" in cluster.run("run", "list", "small").stdout
        kill_all(cluster, "ingest", "root")
        beam.play(6)
        resumed = cluster.run("run", "resume", "small", "--at", 631)
        assert "run 1 resumes at pulse 631" in resumed.stdout
        beam.play(36)
        record = small.wait_for_run(run, PATIENCE)
    assert (record.first_pulse, record.last_pulse, record.paused) == (606, 648, False)
    assert stretches(record.paused_pulses) == [(618, 630)]
    exposure, bank = record.exposure, record.sources["bank1"]
    assert (exposure.pulses, exposure.good_pulses, exposure.charge_uah) == (43, 30, 30)
    assert exposure.seconds == bank.seconds == 0.5
    assert (bank.counts, bank.vetoed) == (30 * EVENTS_PER_PULSE, 13 * EVENTS_PER_PULSE)
    assert small.histogram("image", run=run).counts.sum() == bank.counts
    assert [one["command"] for one in small.orders(limit=2)] == ["resume_run", "pause_run"]
    cluster.run("recount", "small", "--run", run)


@pytest.mark.parametrize("by", ["veto", "pause"])
def test_a_sensors_mean_leaves_out_the_pulses_that_do_not_count(cluster, by):
    """Of 100 pulses it reads 5 from before the run, and 10 in those from 40 to 69."""
    with ByHand(cluster, "sample") as beam:
        small, sample = beam.small, beam.sources["sample"]
        small.start_run(at=606)
        for pulse, value in (600, 5), (646, 10), (676, 5):
            sample.send_reading("temperature", value, pulse=pulse)
        for pulse in range(600, 714):
            if by == "pause" and pulse in (642, 672):
                beam.timing.flush(PATIENCE)
                (small.pause if pulse == 642 else small.resume)(at=pulse + 4)
            if pulse == 702:
                cluster.run("run", "stop", "small", "--at", 706, "--no-wait")
            beam.timing.send_pulse(pulse, None, 1, int(by == "veto" and 646 <= pulse < 676))
        beam.count(600, 714)
        sample.close_through(713)
        record = small.wait_for_run(1, PATIENCE)
    assert (record.exposure.pulses, record.exposure.good_pulses) == (100, 70)
    assert record.sensors == {"temperature": halvard.SensorSummary(5, 5, 5, "K", 0, False)}


def test_a_gate_follows_its_sensor_and_names_what_it_let_through(cluster):
    with ByHand(cluster, "sample") as beam:
        small, sample = beam.small, beam.sources["sample"]

        def play_with(value, pulse, gated):
            sample.send_reading("temperature", value, pulse=pulse)
            beam.play(6)
            wait_for(lambda: small.run(1).gated == gated, "the gate to act")

        beam.play(6)
        with pytest.raises(halvard.RefusedError, match="did you mean 'temperature'"):
            small.start_run(gates={"temprature": (1, 2)})
        cluster.run("run", "start", "small", "--gate", "temperature=4:5", "--charge", 21)
        with pytest.raises(halvard.RefusedError, match="stop run 1 first"):
            small.remove_sensor("temperature")
        play_with(4.5, 608, gated=False)
        beam.play(6)
        kill_all(cluster, "root")
        play_with(7, 620, gated=True)
        kill_all(cluster, "ingest")
        play_with(4, 626, gated=False)
        play_with(None, 635, gated=True)
        play_with(5, 636, gated=False)
        beam.play(6)
        record = small.wait_for_run(1, PATIENCE)
    assert stretches(record.gated_pulses) == [(606, 611), (624, 629), (636, 641)]
    assert (record.last_pulse, record.exposure.charge_uah) == (644, 21)
    gate = record.gates["temperature"]
    assert stretches(gate["unguarded"]) == [(620, 623), (635, 635)]
    assert (gate["unguarded_pulses"], gate["unguarded_charge_uah"]) == (5, 5)
    mean = (8 * 4.5 + 4 * 7 + 5 * 4 + 3 * 5) / 20
    assert record.sensors == {"temperature": halvard.SensorSummary(mean, 4, 7, "K", 1, False)}
    shut = [one["detail"] for one in small.orders() if one["command"] == "shut_gate"]
    assert set(shut) == {"temperature has no value", "temperature is 7 K"}
    cluster.run("recount", "small", "--run", 1)


def test_a_gate_shuts_while_its_sensor_is_silent(cluster):
    with ByHand(cluster, "sample") as beam:
        beam.sources["sample"].send_reading("temperature", 4.2, pulse=600)
        beam.play(6)
        beam.small.start_run(gates={"temperature": (None, 5)})
        wait_for(lambda: not beam.small.run(1).gated, "the gate to open")
        beam.declare(606, 690)
        wait_for(lambda: beam.small.run(1).gated, "the gate to shut")
        assert beam.small.orders(limit=1)[0]["detail"] == "sample is silent"


def test_a_preset_counts_a_part_of_a_region(cluster):
    with ByHand(cluster) as beam:
        small = beam.small
        corner = halvard.Region.rectangle("bank1", 0, 0, 1, 1)
        small.set_histogram("peak", halvard.Axis("tof", 0, 10_000, 10), region=corner)
        beam.play(6)
        with pytest.raises(halvard.RefusedError, match="no bin of 'peak'"):
            small.start_run(counts=1, histogram="peak", within=(20_000, None))
        run = small.start_run(relative_error=0.1, histogram="peak", within=(1000, 3000))
        with pytest.raises(halvard.RefusedError, match="stop run 1 first"):
            small.remove_histogram("peak")
        beam.bank.send_events(606, [1] * 99 + [2] * 50, [2_500_000] * 149)
        beam.play(60)
        assert small.run(run).last_pulse is None
        beam.bank.send_events(666, [1], [1_000_000])
        beam.play(6)
        record = small.wait_for_run(run, PATIENCE)
    assert (record.last_pulse, record.stopped_by) == (671, "preset")


def test_queued_runs_leave_no_pulse_between_them(cluster):
    with ByHand(cluster) as beam:
        small = beam.small
        beam.play(6)
        runs = [small.start_run(charge_uah=7, queue=True) for _ in range(32)]
        with pytest.raises(halvard.RefusedError, match="32 runs are planned"):
            small.start_run(queue=True)
        assert (small.run(2).queued, small.run(2).first_pulse) == (True, None)
        assert small.stop_run(runs.pop(2), timeout=PATIENCE).exposure.pulses == 0
        for role in ("ingest", "root", "gateway"):
            beam.play(60)
            kill_all(cluster, role)
        assert small.stop_all_runs(timeout=PATIENCE).last_pulse == 785
        records = [small.wait_for_run(run, PATIENCE) for run in runs]
    assert [one.first_pulse for one in records[:26]] == list(range(606, 786, 7))
    assert [one.exposure.events // EVENTS_PER_PULSE for one in records] == [7] * 25 + [5] + [0] * 5
    assert cluster.audited_run(runs[25])["audit"] == "equal"


def test_runs_are_found_by_their_fields_and_sensors(cluster):
    with ByHand(cluster, "sample") as beam:
        small = beam.small
        beam.play(6)
        for point, sample in enumerate(["MnF2", "Fe & Ni=1+1", "MnF2", "007"]):
            fields = {"sample": sample, "point": point, "users": ["one", "twö"][: 1 + point % 2]}
            run = small.start_run(f"Cooling {point}", charge_uah=6, fields=fields)
            beam.sources["sample"].send_reading("temperature", 0.1 + point, pulse=beam.pulse)
            beam.play(6)
            record = small.wait_for_run(run, PATIENCE)
            assert (record.fields, record.sensors["temperature"].mean) == (fields, 0.1 + point)
    cluster.audited_run(4)
    kill_all(cluster, "gateway")

    def found(**search):
        return [run.id for run in small.runs(**search)]

    assert found(fields={"sample": "MnF2"}) == [3, 1]
    assert found(fields={"sample": "MnF2"}, limit=1) == [3]
    assert found(fields={"sample": "Fe & Ni=1+1"}) == found(fields={"point": 1.0}) == [2]
    assert found(fields={"sample": 7}) == []
    assert found(fields={"users": "twö"}, sensors={"temperature": (2, None)}) == [4]
    assert found(title="cooling 2") == [3]
    search = ("--field", "users=one", "--sensor", "temperature=:1.1", "--json")
    listed = json.loads(cluster.run("run", "list", "small", *search).stdout)
    assert [run["id"] for run in listed["runs"]] == [2, 1]
    for fields, cause in [
        ({"a b": "c"}, "not a valid name"),
        ({"run": "c"}, "its own 'run'"),
        ({"a": {"b": 1}}, "'a' must be text"),
        ({"a": "b" * 5000}, "4096 bytes"),
    ]:
        with pytest.raises(halvard.RefusedError, match=cause):
            small.start_run(fields=fields)

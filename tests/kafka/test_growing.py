"""Banks come and go under a bridge."""

import signal

import pytest
from harness import wait_for

from .beam import start, time_of
from .facility import ev44, pl72, pu00, run_stop

BRIDGE = """
brokers = "{}"
disorder_ms = 100
[topics]
detectors = ["events"]
timing = ["monitors"]
monitors = ["monitors"]
[names]
cbm1 = "m"
"""


def facility(*banks):
    tables = (f'{{ name = "b{k}", width = 8, height = 8, first_id = {k}000 }}' for k in banks)
    return f"""
    [[instrument]]
    name = "small"
    pulse_hz = 60
    processes = {{ workers = 2, nodes = 1, mergers = 0 }}
    bank = [{", ".join(tables)}]
    histogram = [{{ name = "t", axis = "tof", range = [0, 16000], bins = 1, groups_per_bank = 1 }}]
    """


@pytest.mark.parametrize(("before", "after"), [((1, 2), (1, 2, 3)), ((3, 1, 2), (1, 2))])
def test_open_pulses_outlast_a_change_of_banks_and_monitors(start_cluster, kafka, before, after):
    """The producer of b2 is held up, so that the bridge has open pulses and a step when it dies."""
    cluster = start_cluster(text=facility(*before) + 'monitor = [{ name = "m" }]')
    file = cluster.directory / "bridge.toml"
    file.write_text(BRIDGE.format(kafka.brokers))
    bridge, sent = start(cluster, file), []

    def send_b2(pulses):
        for pulse in pulses:
            kafka.send("events", ev44("efu", [time_of(pulse)], [0], [5_000_000], [2001]), 1)
        kafka.flush()

    def play_until_frames_pass(last):
        def play():
            sent.append(len(sent))
            times = [time_of(sent[-1])]
            kafka.send("monitors", pu00(times[0], 1.0))
            kafka.send("monitors", ev44("cbm1", times, [0], [2_000_000], []))
            for part, pixel in ((0, 1001), (2, 3001)):
                kafka.send("events", ev44("efu", times, [0], [5_000_000], [pixel]), part)
            kafka.flush()
            return any(frame["last_pulse"] > last for frame in cluster.frames())

        wait_for(play, f"a frame after pulse {last}")

    send_b2(range(12))
    play_until_frames_pass(40)
    bridge.stop(signal.SIGKILL)
    cluster.config.write_text(
        cluster.config.read_text().split("[[instrument]]")[0] + facility(*after)
    )
    cluster.run("reload")
    send_b2(range(12, len(sent) + 30))
    start(cluster, file)

    def complete():
        return [one for one in cluster.all_frames() if one["complete"] and one["last_pulse"] < 36]

    wait_for(lambda: sum(frame["pulses"] for frame in complete()) == 35, "complete frames")
    assert cluster.bins("t", "pulses:1-35")[0].ravel().tolist()[-2:] == [35, 35]


def test_a_bank_that_is_added_under_a_bridge_is_live_only_with_its_events(start_cluster, kafka):
    """That bridge dies with open pulses and a step, whose events of b3 it has saved as unknown."""
    cluster = start_cluster(text=facility(1, 2))
    file = cluster.directory / "bridge.toml"
    file.write_text(BRIDGE.format(kafka.brokers).split("timing")[0] + 'runs = ["runs"]')
    bridge, sent = start(cluster, file), []
    cluster.config.write_text(
        cluster.config.read_text().split("[[instrument]]")[0] + facility(1, 2, 3)
    )
    cluster.run("reload")

    def send(pulses, *banks):
        for pulse in pulses:
            for bank in banks:
                message = ev44("efu", [time_of(pulse)], [0], [5_000_000], [1000 * bank])
                kafka.send("events", message, bank - 1)
        kafka.flush()

    def play():
        sent.append(len(sent))
        send(sent[-1:], 1, 3)
        return any(frame["last_pulse"] > 40 for frame in cluster.frames())

    kafka.send("runs", pl72("run", time_of(0)))
    # By now the bridge may no longer wait for a partition that has never had a pulse.
    play()
    send(range(12), 2)
    wait_for(play, "partial frames")
    bridge.stop(signal.SIGKILL)
    end = len(sent) + 30
    kafka.send("runs", run_stop("run", time_of(end)))
    send(range(len(sent), end + 30), 1, 3)
    send(range(12, end + 30), 2)
    start(cluster, file)
    sources = cluster.audited_run(1)["sources"]
    first, added = sources["b1"], sources["b3"]
    assert (first["counts"], sources["b2"]["counts"]) == (end, end)
    assert (first["unknown"] + added["counts"], added["late"]) == (end, 0)
    assert added["counts"] == added["pulses"] >= 30

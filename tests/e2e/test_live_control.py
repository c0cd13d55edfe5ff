"""Orders given mid-run, while processes die, against numpy's count of the events as sent."""

import json
import re
import signal

import halvard
import numpy as np
import pytest
from harness import wait_for
from harness.by_hand import EVENTS_PER_PULSE, ByHand

EVENT = np.dtype(
    [("pulse", "<u8"), ("source", "<u4"), ("veto", "<u4"), ("pixel", "<u4"), ("tof_ns", "<i4")]
)
DETECTORS = (1, 2)


def order(cluster, *words):
    return json.loads(cluster.run(*words[:2], cluster.name, *words[2:], "--json").stdout)


def published(cluster, pulse):
    def passed():
        frames = cluster.api("frames", last=1)["frames"]
        return frames and frames[0]["first_pulse"] > pulse

    wait_for(passed, f"a window after pulse {pulse}")


def kill(cluster, role, **fields):
    cluster.signal(cluster.process(role, **fields), signal.SIGKILL)


@pytest.mark.sanitized
def test_each_order_takes_effect_at_its_pulse_through_faults(cluster):
    file = cluster.directory / "events"
    generator = cluster.start_generator(3600, "--events-out", file, rate="30k", run=False)
    published(cluster, 0)
    began = order(cluster, "run", "start", "--title", "steered")["at"]
    published(cluster, began)

    kill(cluster, "worker")
    axis = ["--quantity", "tof", "--low", "0", "--high", "16000"]
    added = order(cluster, "histogram", "add", "t", *axis, "--bins", "16")
    kill(cluster, "root", state="leader")
    published(cluster, added["at"])
    with cluster.paused(cluster.process("node")):
        masked = order(cluster, "mask", "set", "1-4000", "10001")["at"]
        published(cluster, masked)
    kill(cluster, "ingest", name="ingest-0")
    rebinned = order(cluster, "histogram", "rebin", "t", "--bins", "40")
    kill(cluster, "gateway", name="gateway-0")
    published(cluster, rebinned["at"])
    order(cluster, "histogram", "add", "whole", *axis, "--bins", "8", "--backfill")
    kill(cluster, "merger")
    removed = order(cluster, "histogram", "remove", "d_spacing")["at"]
    published(cluster, removed)
    run = order(cluster, "run", "stop")
    generator.stop()

    events = np.fromfile(file, EVENT)
    events = events[np.isin(events["source"], DETECTORS) & (events["veto"] == 0)]
    pixel = events["pixel"]
    known = ((pixel >= 1) & (pixel <= 8192)) | ((pixel >= 10001) & (pixel <= 18192))
    events = events[known & ~((events["pulse"] >= masked) & ((pixel <= 4000) | (pixel == 10001)))]
    end = run["last_pulse"] + 1

    def check(name, first, stop, bins, **query):
        counts, header = cluster.bins(name, "run:1", **query)
        assert (header["first_pulse"], header["last_pulse"]) == (first, stop - 1)
        assert header["exposure"]["pulses"] == stop - first
        tofs = events["tof_ns"][(events["pulse"] >= first) & (events["pulse"] < stop)]
        tofs = tofs[tofs < 16_000_000]
        assert tofs.size > 0
        np.testing.assert_array_equal(counts, np.histogram(tofs, bins, (0, 16_000_000))[0])

    check("t", added["at"], rebinned["at"], 16, binning=added["histogram"])
    check("t", rebinned["at"], end, 40)
    check("whole", began, end, 8)
    assert cluster.bins("d_spacing", "run:1")[1]["last_pulse"] == removed - 1
    # A personal clear from before the rebinning holds only the new binning, and only its pulses.
    header = cluster.bins("t", f"since:{began}")[1]
    assert header["first_pulse"] == rebinned["at"]
    assert header["exposure"]["pulses"] == header["last_pulse"] + 1 - rebinned["at"]

    assert cluster.audited_run(1)["audit"] == "equal"
    cluster.run("recount", cluster.name, "--run", 1)
    assert "equal" in cluster.run("run", "list", cluster.name).stdout


def test_a_silent_source_is_named_and_can_be_overridden(cluster):
    cluster.start_generator(3600, "--sources", "timing,bank1", run=False)
    published(cluster, 0)
    silent = halvard.Source("small", "bank2", cluster=cluster.client_file, program=cluster.program)
    published(cluster, order(cluster, "run", "start")["at"])
    silent.close()
    wait_for(lambda: "bank2" in str(cluster.api("state")["problems"]), "timing to leave it behind")

    stopping = cluster.spawn("run", "stop", cluster.name)
    wait_for(lambda: "halvard source close small bank2" in stopping.errors(), "the offer")
    assert stopping.running()
    cluster.run("source", "close", cluster.name, "bank2")
    stopping.wait()
    assert cluster.api("runs/1")["state"] == "finished"


def test_nobody_is_told_to_close_a_source_while_its_log_nodes_are_down(start_cluster):
    cluster = start_cluster(edit={"[[instrument]]": "[cluster]\nlogs = 9\n[[instrument]]"})
    with ByHand(cluster) as beam:
        beam.play(6)
        beam.small.start_run()
        beam.play(6)
        # At first, these are two of the bank's three. The streams that are written move away.
        with cluster.paused(*(cluster.process(name=name) for name in ("log-1", "log-2"))):
            beam.declare(beam.pulse, beam.pulse + 6)
            stopping = cluster.spawn("run", "stop", "small")
            wait_for(lambda: "Source bank1" in stopping.errors(), "the advice")
            assert re.search("bank1 .* log nodes .*log-1, log-2", stopping.errors())
            assert "source close" not in stopping.errors()
        beam.count(beam.pulse, beam.pulse + 6)
        stopping.wait()
    assert cluster.audited_run(1)["exposure"]["events"] == 12 * EVENTS_PER_PULSE


def test_a_repeated_command_takes_effect_once(cluster):
    command = {"command": "start_run", "id": 42, "title": '=cmd|"<b>\u00e9\x1b[2J'}
    assert cluster.api("commands", command) == cluster.api("commands", command)
    (run,) = wait_for(lambda: cluster.api("runs")["runs"], "the run to be listed")
    assert (run["title"], run["started_by"]) == (command["title"], "operator")
    assert "\x1b" not in cluster.run("run", "list", cluster.name).stdout


def test_a_rebinning_keeps_what_its_options_do_not_name(cluster):
    for options, logarithmic in [(["--log"], True), (["--bins", 9], True), (["--linear"], False)]:
        at = order(cluster, "histogram", "rebin", "d_spacing", "--low", 1, *options)["histogram"]
        cluster.generate(0.2, run=False)
        (now,) = wait_for(
            lambda at=at: [one for one in cluster.api("state")["histograms"] if one["id"] == at],
            "the new binning",
        )
        assert (now["axis"]["logarithmic"], now["axis"]["high"]) == (logarithmic, 4)


@pytest.mark.sanitized
def test_restarted_gateways_give_old_pulses_in_the_binning_of_their_time(cluster):
    stretches = []
    for bins in (None, 100, 200, 300):
        if bins:
            order(cluster, "histogram", "rebin", "d_spacing", "--bins", bins)
        # Also between runs, where no run's record names the binning.
        ledger = cluster.generate(0.5, run=bins != 200)
        published(cluster, ledger[-7]["pulse"])
        stretches.append((bins or 2048, f"pulses:{ledger[0]['pulse']}-{ledger[-1]['pulse']}"))
    order(cluster, "histogram", "add", "late")
    cluster.generate(0.5)
    cluster.audited_run(4)
    before = [cluster.bins("d_spacing", span) for _, span in stretches]

    # The checkpoint that follows a run's audit is newer than all of those binnings.
    cluster.generate(0.5)
    for gateway in cluster.status("gateway"):
        cluster.signal(gateway, signal.SIGKILL)
        cluster.wait_for_death(gateway)
    for (bins, span), (counts, header) in zip(stretches, before, strict=True):
        again, told = cluster.bins("d_spacing", span)
        assert told["histogram"]["axis"]["bins"] == bins
        assert told["exposure"] == header["exposure"] and told["exposure"]["pulses"] == 30
        assert again.sum() > 0 and (again == counts).all()
    with pytest.raises(halvard.RefusedError, match="there was no histogram 'late' in pulses"):
        halvard.connect(cluster.name, cluster.client_file).histogram("late", pulses=(0, 10))
